# A leader that received nothing delayed commits by 0.7 s

**Found by** `commit_and_deliver_in_time_under_any_fault_of_the_leader`, after a change of the recovery shifted its random stream.

**Symptom.** With only the traffic from its peers to the leader blocked, one commit took 680 ms, against the documented 0.5 s.

**Cause.** The followers still received entries and reported their commit to the writer, which therefore saw no slow leader. When the
leader failed its quorum check, it refused requests at once, which is no delay either. The followers then waited for their election timeout.

**Fix.** The writer also requests a takeover if the server that both followers name reports that it has stepped down.

**Test.** The one that found it, unchanged. **Cost.** None: a takeover is an ordinary election.
