# K4: whole resets miss the 2 s limit on a slow link (open)

**Found by** [the promise check](../promise-check.md). [Pacing and differences](../reset-pacing.md) were the earlier attempts.

**Symptom.** Reproduced at `b793722` with 2,000 tabs, a fork about every 8 s for 60 s, and a limit on what each of three gateway machines sends to clients.
Each row is one run. The host's load average was up to 137 on 32 cores, and its longest scheduling delay 27 ms.

```sh
echo '# No fault in a recording of 60 s, with 3 log servers' > none.txt
scripts/run_fault_schedule.py none.txt run --client-link-rate 8mbit \
  --bench-options '--scale 0.005 --history-scale 0.25 --whole-resets' \
  --record-options '--fork-interval 8s --writers 2 --write-interval 100ms --tabs 30'
```

| Link | Resets | Slowest delivery |
| --- | --- | ---: |
| 40 Mbit/s | Whole | 0.46 s |
| 8 Mbit/s | Whole | **3.9 s** |
| 8 Mbit/s | Whole, with `--max-reset-delay-ms 0` | **4.5 s** |
| 8 Mbit/s | Differences | 0.17 s |

**Cause.** The bytes. The slowest rewind reset 833 subscriptions of about 10 kB each, which is 8.5 MB. The links carried 3 MB/s, of which ordinary
updates took 0.8. That gives 3.9 s, as measured, so no pacing or order can meet the limit.

**Why it stays open.** Only fewer bytes help. The protocol promises a whole result to a client that did not send `reset_differences`, and such a client would
take a difference for all its rows. Compression was not tried: it needs the client's consent too, and only moves the threshold. The TypeScript client
requests differences, and is not affected.

**Expected failure.** `fit_the_resets_for_one_rewound_row_into_the_delivery_limit` in `gateway`.
