# N740: concurrent resumes lost their bases and expired

**Found by** an independent model that tested resumes.

**Symptom.** Eight queries joined one input of 200 MB with different small tables, on a budget of 1 GiB. Their tokens resumed one by one, but together one got an `expired` reset.

**Cause.** The reader replaces a base by all rows when the changes of all loads exceed its limit. A read of one position cannot be bisected, so it was refused.

**Fix.** If other reads ran at the same time, such a read is first repeated alone, once.

**Test.** `repeat_a_read_alone_whose_base_was_dropped_beside_other_reads` in `crates/engine`.

**Cost.** The first attempt loads rows up to the limit in vain, and later reads wait for the second.
