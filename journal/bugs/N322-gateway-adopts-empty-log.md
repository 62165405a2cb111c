# N322: a gateway adopts the empty log of a misconfigured engine

**Found by** an independent model that tested the log and the operator's tools.

**Symptom.** The nodes of a replacement machine listed only its own log server, which created a new log. A gateway on another machine
adopted that log and served empty results: after a short outage of the log, during a partition, and in 4 of 8 starts.

**Cause.** A gateway accepted a new database from any one engine once no other had followed its log for 1 s, and at its start from the
first engine that answered.

**Fix.** Log servers report the tag of their log, and a gateway asks those in its own `--log-servers`. As for an engine since
[L10](L10-single-server-replaces-log.md), two must agree. It never adopts another log than the one that they confirm. Without a confirmation,
it changes only to a higher timeline, since a restore may have moved the log. `livejoin status` lists the nodes of another log.

**Rejected.** A majority of the engines: a partition can leave only the wrong ones, and a starting gateway does not know the others.

**Second fix.** A starting gateway that reached none of its log servers still trusted the first engine. It now waits for them.

**Third fix.** While its log servers confirmed no log, a running gateway still adopted any log with a higher timeline, which a rewind or
`--accept-data-loss` gives to the log of a misconfigured machine. A restore now stores its version with the application. Without a confirmation, a gateway
changes only to a log that was restored, later than its current one by timeline or by time, or to a log that it has served before.

**Last fix.** A backup that was restored elsewhere with the cluster's secret still counted as such a restore. Nothing in the two logs tells a drill from a move, so
the third fix is deleted: a gateway adopts only the log that its `--log-servers` confirm.

**Tests.** `log_choice::refuse_the_log_of_a_machine_that_lists_only_its_own_log_server` and
`adopt_no_first_log_while_the_log_servers_are_unreachable` among the operations tests;
`report_the_nodes_of_another_log` in `crates/monitor`; `adopt_a_first_log_only_if_the_log_servers_confirm_it` in `crates/gateway`.
The last fix has `keep_a_gateway_on_the_log_that_its_log_servers_confirm` and
`refuse_the_rewound_log_of_a_misconfigured_machine_during_an_outage_of_the_log` among the operations tests.

**Cost.** A starting gateway that reaches at most one of several log servers does not become ready. It needs a restart with the new list for a new database at
other addresses, and for a restore to other addresses.
