# K5: tabs waited during a rolling restart of full gateways

**Found by** [the benchmark at peak](../peak-load.md#failures): 14.9 s with 27 gateways that were 90% full, and over 50 s when all tabs reconnected
over a constrained network.

## The rolling restart

**Cause.** After a few restarts, the gateways that are still to come are full, and only the restarted ones have room. The TypeScript client waited up to
1 s after each refusal, so it could need 26 s to reach the last of 27. The benchmark's tabs instead choose each gateway at random, and can miss those with room
for several rounds. They are unchanged, so the figure at peak does not describe the client.

**Fix.** The first wait stays below 1 s, which spreads the reconnects. The further waits of the first round share 8 s, whatever the number of gateways.
Nothing changes with up to eight gateways, or in later rounds.

**Test.** "a tab reaches the only one of 27 gateways that has room within 10 s", which took 26 s.

Scaled down at `b793722`, with 1,200 tabs on 27 gateways of 47 connections, the slowest resume of the recorder's 400 tabs fell from 7.9 s to 3.4 s, in one run
each. So that run was too small to exceed 10 s. The load average was up to 138, and the longest scheduling delay 21 ms. The strict check reports the
refusals of full gateways, so read `resume_since_disconnect` and not its verdict.

```sh
scripts/run_fault_schedule.py crates/history/schedules/gateway-restart.txt run --gateways-per-machine 9 \
  --gateway-options '--max-connections 47 --max-subject-connections 47' --record-options '--writers 2 --write-interval 100ms --tabs 400'
```

An earlier run with 50 connections and no `--max-subject-connections` took 26.8 s. The recorder's tabs share a few subjects, and a nearly full gateway
refuses a subject that holds as many connections as remain free.

**Cost.** If all of 27 gateways fail, the attempts of the first round arrive about three times as fast. Their number is the same.

## All tabs reconnect

**Open.** The original had 40,000 tabs behind each user-space tunnel. 2,000 tabs behind three links of 4 Mbit/s did not reproduce it: the slowest delivery took 6.0 s.
Then 5,000 scripted tabs with the TypeScript client's timeouts resumed five unchanged results each, through one link with a queue of 100 ms, in one run per rate:

| Link | Sent | Dropped packets | Repeated attempts | Slowest resume |
| --- | ---: | ---: | ---: | ---: |
| 1 Gbit/s | 5.6 MB | 0 | 0 | 1.8 s |
| 10 Mbit/s | 5.7 MB | 23,083 | 7 | 6.3 s |
| 3 Mbit/s | 9.9 MB | 170,619 | 7,277 | 39.9 s |

**Cause.** A resume costs 1.1 kB even without a change, so 3 Mbit/s need at least 15 s. Tabs time out meanwhile, and their further attempts add to the load.

**Expected failure:** `fit_the_resumes_of_unchanged_results_into_the_recovery_limit`. It covers the bytes, and not the repeated attempts.
