# One mechanism for resumes

**Problem.** A resume from before the history in memory ran in a second `Dataflow`, which held the log's rows and changes. That needed a limit of 128 MiB, bisection of
reads, retired bases, and a second scheduler. Newer resumes ran in the live dataflow, 32 at a time whatever their size. Ten expected failures showed resets within the promised
5 minutes, and cheap resumes that waited for expensive ones.

## Design

- **A history** (`crates/store/src/history.rs`) is an old base, or rows from the log, below runs with every later version of each row. A read names its `as_of`. Memory holds
  32 bytes per change. One load per input serves all waiting positions. Without a usable disk, the same store runs on files in memory.
- **An evaluation** is an instance of the live dataflow. For each input it reads the history in memory if that has the position, and otherwise a private arrangement.
- **A recent resume** needs neither: the view's deltas in the ring buffer are merged if the first one starts from the handle's checksum, no fork has discarded the version, and they have at most 16 KiB.
  The seeds must reach that case. Its gain is not measured.
- **Admission** measures bytes. A reservation doubles as its evaluation grows, and is granted only if as many bytes stay free. One evaluation needs none.

| Option | Outcome |
| --- | --- |
| Versions in every run of the store | Not built. All live reads would pay for them, and an engine with an empty disk would still need the log |
| One temporary base per position | Not built. 64 tokens would be 64 merges |
| An estimate from the live view's size | Not built. Computing it takes time linear in the view, and the past view may be far larger |
| Histories on demand, and measured sizes | Chosen |

**A wrong guess.** The first version let the last change of a row at one position count. The unit test and all scenario tests passed, but 31 simulated seeds had an `expired` reset.
A row that moves between partitions is a delete and a put at one position, and the streams of a table arrive in any order. The checksum made that a reset, not a wrong difference.

**Result.** These expected failures are now tests: N524, N681 to N683, N742 to N744, N961, N992, N1000, N1001, N1020, and the reset of N761. The simulation no longer excuses resets
when `resume_bytes_max` is set. `log_reads` counts inputs, so the bound of `serve_many_versions_with_few_reads` is 4 for each of its 3. No time was measured on real processes.

**Cost.** After a further column or a deep rewind, an older resume loads its inputs from the log, where a retired base used to serve it. Two resumes of one view share blocks, but no longer rows.

## Next steps

1. [N151](bugs/N151-resume-across-a-copy.md) remains: the applications from before a copy are only in memory. The stored schema should name the table that a copy replaced.
2. Deploys that build beside the old state (O1, N522, N780, the load of N761) are not started. For N522 the source must publish the staged table before the switch.
3. Repeat the real-process cases of N682 and N961 at a budget of 512 MiB, and test a resume on a full disk.
