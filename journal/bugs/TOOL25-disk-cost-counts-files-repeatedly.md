# TOOL25: the cost of a query counted each file once per index

**Found by** an independent model that tested the operator's tools.

**Symptom.** The dashboard charged one view 219 MiB of disk, where each engine's directory had 12 MB.

**Cause.** `Store::get_disk_bytes` added the length of each run's file, and the runs of a layer share one.

**Fix.** It counts each file of a layer once.

**Test.** `charge_an_input_each_of_its_files_once` in `crates/store`. The dashboard's case was not repeated.
