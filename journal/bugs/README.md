# Bugs

A bug's file has its symptom, cause, fix, test and cost. [Known issues](../../docs/known-issues.md) describes what is open, and
[Limits](../../docs/limits.md) what remains of those that count as a limit.

| ID | State | Bug |
| --- | --- | --- |
| L1 | fixed | [a failover deploys an older release again](L1-failover-reverts-deploy.md) |
| L2 | fixed | [a restart trusted journal pages whose fsync had failed](L2-failed-fsync.md) |
| L3 | fixed | [a rename in a deploy loses the stored values](L3-rename-loses-values.md) |
| L4 | fixed | [a slot that changes during a snapshot skips commits](L4-slot-changed-during-snapshot.md) |
| L5 | fixed | [a delayed append committed parts that no server had](L5-delayed-append.md) |
| L6 | fixed | [a retried failover discards commits twice](L6-retried-failover.md) |
| L7 | fixed | [a reused idempotency key drops a write](L7-reused-idempotency-key.md) |
| L8 | fixed | [unnoticed corruption of an idle stream](L8-latent-corruption.md) |
| L9 | fixed | [two voters without their volumes discarded commits](L9-two-empty-voters.md) |
| L10 | fixed | [one log server switches the cluster to an empty log](L10-single-server-replaces-log.md) |
| L11 | fixed | [a replaced voter returned and split the log](L11-replaced-voter.md) |
| L12 | fixed | [a single server started without its last journal file](L12-missing-journal.md) |
| L13 | fixed | [a server deleted the directory of another log](L13-foreign-directory.md) |
| L14 | fixed | [`rewind --data-dir` rewinds another cluster](L14-environment-overrides-option.md) |
| L15 | fixed | [a returning log server had no space for a peer's snapshot](L15-no-space-for-a-copied-snapshot.md) |
| L16 | fixed | [a log server with a hung disk stayed ready](L16-ready-with-a-hung-disk.md) |
| X1 | fixed | [another tenant's row failed a subscription, and the error quoted it](X1-error-from-another-tenant.md) |
| X2 | fixed | [a malformed guard annotation was ignored](X2-ignored-guard-annotation.md) |
| X3 | fixed | [a guard that always had a row was accepted](X3-guard-with-constant-row.md) |
| X4 | fixed | [a writer with older queries removes a deployed guard](X4-outdated-directory.md) |
| X5 | fixed | [catalog queries call functions of other roles](X5-catalog-queries-call-user-functions.md) |
| X6 | fixed | [a revoked member passes an outdated guard](X6-outdated-guard.md) |
| X7 | fixed | [a removed signing key keeps its access](X7-removed-signing-key.md) |
| X8 | fixed | [the inputs of a generated column reach the log](X8-generated-column-inputs.md) |
| X9 | fixed | [a guard discloses its columns](X9-guard-columns.md) |
| X10 | fixed | [a part of a password is printed](X10-password-in-error.md) |
| X11 | limit | [a failed tenant condition excludes no row](X11-failed-tenant-condition.md) |
| A1 | fixed | [running engines kept an old enum](A1-enum-in-cast.md) |
| A2 | fixed | [`WHERE` typed a parameter before the select list](A2-parameter-type-order.md) |
| A3 | fixed | [`IN` converted columns to a common type](A3-in-list-of-columns.md) |
| A4 | fixed | [a generated interval ignores its precision](A4-generated-interval-modifier.md) |
| A5 | fixed | [a NOT NULL constraint is applied to earlier versions](A5-early-not-null.md) |
| A6 | fixed | [a primary key that is not valid merges rows](A6-invalid-primary-key.md) |
| A7 | fixed | [three catalog changes give wrong rows](A7-hidden-catalog-changes.md) |
| A8 | fixed | [a source follows a former primary while its probe fails](A8-failed-probe.md) |
| A9 | fixed | [clients see a commit that PostgreSQL's sessions do not](A9-invisible-commit.md) |
| A10 | fixed | [an LSN is mapped onto another server's history](A10-lsn-of-another-server.md) |
| A11 | fixed | [a lost commit below the log's fork is confirmed](A11-lost-commit-below-the-fork.md) |
| A12 | fixed | [a slot that survives a failover confirms a lost commit](A12-failover-slot.md) |
| A13 | fixed | [a commit of a lost timeline is confirmed](A13-lost-timeline.md) |
| A14 | fixed | [a gateway returns to the log that a restore replaced](A14-gateway-returns-to-lost-log.md) |
| A15 | fixed | [a primary of the replaced log stays active](A15-primary-of-lost-log.md) |
| A16 | fixed; the lost commits are outside the fault model | [an unannounced restore of several disks reuses versions](A16-restored-disks.md) |
| A17 | **partly fixed;** the rest has no fix | [a restore starts a timeline below one that clients have seen](A17-restore-lowers-versions.md) |
| A18 | fixed | [primaries serve an empty database after an interrupted restore](A18-restore-interrupted-in-verification.md) |
| A19 | fixed | [an idempotency key expires before its commit](A19-key-expires-before-commit.md) |
| A20 | fixed | [`waitForVersion` trusts the previous connection's version](A20-wait-with-previous-connection.md) |
| A21 | fixed | [`waitForVersion` confirms a commit that a second rewind discarded](A21-wait-across-two-rewinds.md) |
| A22 | fixed | [a reconnect without rows went back in time](A22-version-after-reconnect.md) |
| A23 | fixed | [a request is bound to the application before its version](A23-binding-before-deploy.md) |
| A24 | fixed | [hello carried the token from before a refresh](A24-refresh-during-handshake.md) |
| A25 | fixed | [an invalid Date became NULL](A25-invalid-date.md) |
| A26 | fixed | [a view within its limits ended with `result_too_large`](A26-limit-within-transaction.md) |
| A27 | fixed | [livejoin subscribe rounded numbers inside JSON](A27-subscribe-json-numbers.md) |
| A28 | fixed | [React's Activity showed two versions for a frame](A28-activity.md) |
| A29 | fixed | [`sum` of `real` differed in its leading digits](A29-sum-of-real.md) |
| H1 | fixed | [a large transaction makes the sources depose each other](H1-long-step-loses-lease.md) |
| H2 | fixed | [a snapshot of growing rows never ends](H2-unbounded-fetch.md) |
| H3 | fixed | [the views of a connection displace each other](H3-alternating-fetches.md) |
| H4 | fixed | [one large commit stops the engines behind slow links](H4-large-commit-on-slow-link.md) |
| H5 | fixed | [a large result never crosses a slow link](H5-large-result-on-slow-link.md) |
| H6 | fixed | [a log server never catches up over a slow link](H6-slow-link-blocks-repair.md) |
| H7 | fixed | [a standby or log server that missed large rows never catches up](H7-oversized-fetch-answer.md) |
| H8 | fixed | [a few stalled uploads block all commits](H8-stalled-uploads.md) |
| H9 | fixed | [a primary that cannot commit keeps its lease](H9-blocked-primary-keeps-lease.md) |
| H10 | fixed | [the values that a subquery reads were copied outside every limit](H10-values-copied-per-binding.md) |
| H11 | fixed | [expanded parameters exhausted a gateway](H11-expanded-parameters.md) |
| H12 | fixed | [a bulk insert under a page with a total count exhausted memory](H12-shared-count.md) |
| H13 | fixed | [a result with many columns blocked the engines](H13-wide-result.md) |
| H14 | fixed | [a failing query without a table stopped its connection](H14-failure-without-a-table.md) |
| H15 | fixed | [a `subscribe` on a busy connection is never answered](H15-starved-subscribe.md) |
| H16 | fixed | [after an accepted deploy, no primary can start](H16-too-many-streams.md) |
| H17 | fixed | [a voter with a full buffer of parts never rejoined](H17-full-part-buffer.md) |
| H18 | fixed | [two corrupt blocks and a replaced disk stopped all commits](H18-two-corrupt-streams.md) |
| H19 | fixed | [equal disks filled together and stopped the log for good](H19-full-disks.md) |
| H20, T802 | **partly fixed** | [a voter's restart while another was down stopped commits](H20-restart-while-a-voter-is-down.md) |
| H21 | fixed | [a primary keeps the address of a replaced log server](H21-outdated-log-address.md) |
| H22 | fixed | [a migration that invalidates one query stops all](H22-invalid-query-stops-all.md) |
| H23 | fixed | [a generated expression that fails on one row stops all tenants](H23-generated-expression-error.md) |
| H24 | **partly fixed** | [a lock on one table stops a reconnecting source](H24-lock-blocks-reconnect.md) |
| H25 | fixed | [a periodic `TRUNCATE` starves a reload](H25-truncation-starves-reload.md) |
| H26 | fixed | [a snapshot deadlocks with a migration](H26-snapshot-deadlock.md) |
| H27 | fixed | [a source keeps a connection whose backend is gone](H27-lost-backend.md) |
| H28 | fixed | [a failover during a reload is never followed](H28-failover-during-reload.md) |
| H29 | fixed | [a resume exceeded the message limit](H29-resume-size.md) |
| H30 | fixed | [a large result never loaded over a slow link](H30-slow-download.md) |
| H31 | fixed | [too many queries caused a reconnect loop](H31-request-rate.md) |
| H32 | fixed | [an unpaired surrogate ends all subscriptions](O16-unusable-resume-token.md), with O16 |
| H33 | fixed | [close() unmounted a React page](H33-close-in-render.md) |
| H34 | fixed | [livejoin subscribe never left a frozen gateway](H34-subscribe-frozen-gateway.md) |
| H35 | fixed | [a long operator chain overflowed the stack](H35-stack-overflow.md) |
| H36 | fixed | [a deploy that compiles for over a second never succeeds](H36-slow-compilation-loses-lease.md) |
| O1 | **partly fixed** | [a deploy that needs another column delays unchanged queries](O1-reload-after-a-deploy.md) |
| Q | fixed | [the first read of a new index delayed unchanged queries](Q-index-build-delays-views.md) |
| Q | **partly fixed** | [frequent deploys stall tabs without `stale`](Q-frequent-deploys.md) |
| O2 | fixed | [an uncorrelated subquery was evaluated per outer row](O2-uncorrelated-subquery.md) |
| O3 | fixed | [a backup that outlasts the retention always fails](O3-slow-backup.md) |
| O4 | fixed | [no critical alert while all nodes of a role were down](O4-absent-series.md) |
| O5 | fixed | [an unread column restarts decoding](O5-unread-column-restarts-decoding.md) |
| O6 | fixed | [read-your-writes waits for an open transaction](O6-sync-beside-open-transaction.md) |
| O7 | fixed | [status requests suppress the 503 of a commit without a quorum](O7-status-suppresses-timeout.md) |
| O8 | fixed | [dropped tables, cleared values and repairs keep disk space](O8-unreclaimed-disk-space.md) |
| O9 | fixed | [a takeover under load takes 6.5 s](O9-blocked-walsender.md) |
| O10 | fixed | [a crash just after a deploy causes a reload](O10-crash-after-deploy.md) |
| O11 | fixed | [a slow reader's `refresh` is not read](O11-refresh-of-slow-reader.md) |
| O12 | fixed | [replacing 150 subscriptions left 44 refused](O12-page-change.md) |
| O13 | fixed | [concurrent waits exceed the request rate](O13-many-waits.md) |
| O14 | fixed | [one default made `check` refuse a whole dump](O14-dumped-defaults.md) |
| O15 | fixed | [`check` misses a revoked `EXECUTE`](O15-function-privileges.md) |
| O16 | fixed | [an unusable token gets the wrong answer](O16-unusable-resume-token.md) |
| O17 | **partly fixed** | [a revocation within one record is missed](O17-revocation-within-a-record.md) |
| O18 | fixed | [a deploy replaced every unchanged row object](O18-rows-after-a-deploy.md) |
| C1 | fixed | [a port was released before its node bound it](C1-released-ports.md) |
| C2 | fixed | [a query right after its deploy was unknown](C2-query-after-deploy.md) |
| C3 | fixed | [two tests of schema changes failed now and then](C3-schema-change-tests.md) |
| C4 | fixed | [sources depose each other in a reload test](C4-sources-depose-each-other-in-a-test.md) |
| C5 | **partly fixed** | [the loss of an engine delays tabs on healthy engines](C5-takeover-delays-healthy-engines.md) |
| K1 | limit | [a silent gateway's tabs stayed live for 50 s](K1-silent-gateway.md) |
| K2 | fixed | [drains time out in a rolling restart of engines](K2-drain-timeout.md) |
| K3 | fixed | [one engine fails beside a healthy replica](K3-failure-beside-a-healthy-replica.md) |
| K4 | limit | [whole resets miss the 2 s limit on a slow link](K4-whole-resets.md) |
| K5 | limit | [tabs waited during a rolling restart of full gateways](K5-full-gateways.md) |
| K6 | fixed | [a standby that is behind takes over](K6-lagging-standby.md) |
| K7 | **open** | [a cold start takes longer than its limit at peak](K7-cold-start.md) |
| K8 | limit | [two lagging replicas of one shard stop all commits](K8-two-lagging-replicas.md) |
| K9 | fixed | [a query that is deployed during a resume gets a reset](K9-deploy-during-a-past-read.md) |
| K10 | fixed | [an impostor can ask for the password in clear text](K10-cleartext-password.md) |
| K11 | fixed | [tokens without TLS, secrets in the process list, and demo controls without a login](K11-exposed-secrets.md) |
| K12 | limit | [a stopped source keeps WAL until the disk is full](K12-unlimited-slot.md) |
| K13 | fixed | [one-shot queries and reconnects have no rate limit](K13-admission-rate.md) |
| K14 | limit | [one lagging view holds its connection](K14-lagging-view.md) |
| K15 | fixed | [fetch answers counted toward no limit of a gateway](K15-fetch-answers.md); [freeing views stalled an engine](K15-freeing-views.md) |
| K16 | fixed | [engines that join together load a multiple of their share](K16-many-joining-engines.md) |
| K17 | limit | [a paused source delays PostgreSQL's fast shutdown](K17-paused-source-delays-shutdown.md) |
| K18 | fixed | [rows with the same 64-bit id were merged](K18-row-id-collision.md) |
| K19 | **partly fixed** | [a change of owner or a `TRUNCATE` copies the table](K19-owner-and-rewrite.md) |
| F1 | fixed | [any fault suspended the 2 s limit of all tabs](F1-faults-excused-healthy-tabs.md) |
| F2 | fixed | [the recorder left a dead gateway sooner than the real client](F2-recorder-left-gateways-early.md) |
| F3 | fixed | [the simulation accepted two records with one version](F3-two-records-with-one-version.md) |
| F4 | fixed | [the comparison with PostgreSQL accepted too much](F4-strict-sql-comparison.md) |
| F5 | fixed | [the simulation avoided the hard disk faults](F5-disk-faults-in-the-simulation.md) |
| F6 | fixed | [no regular run had whole resets or an unsynced restored disk](F6-whole-resets-and-unsynced-disks.md) |
| S12 | **partly fixed** | [a cold start with 200 tables of 10,000 partitions](S12-many-inputs.md) |
| M4 | fixed | [an engine exits under a data segment limit of 1 GiB](M4-data-segment-limit.md) |
| N1 | fixed | [an engine never recovered from the removal of its directory](N1-removed-engine-directory.md) |
| N2 | fixed | [a small transaction made a recursive view explode](N2-recursion-within-transaction.md) |
| N3 | fixed | [`first_value` copied its value outside every limit](N3-window-value-copies.md) |
| N4 | fixed | [a long sort key blocked both engines](N4-long-sort-key.md) |
| N20 | fixed | [a PostgreSQL failover and a restart undo a deploy](X4-outdated-directory.md), with X4 |
| N21 | fixed | [a new partition that is loaded while detached lacks its rows](N21-reattached-partition.md) |
| N22 | **partly fixed** | [a widened generated column differs from PostgreSQL](N22-widened-generated-column.md) |
| N23 | fixed | [a new enum label that is renamed causes no copy](N23-renamed-new-enum-label.md) |
| N24 | fixed | [an overload that affects one query stops all](N24-overload-stops-all-queries.md) |
| N25 | **partly fixed** | [an idle transaction with a savepoint stalls a table](N25-idle-savepoint.md) |
| N26 | fixed | [a pending deploy keeps a migrated table waiting](N26-deploy-blocks-other-copy.md) |
| N27 | fixed | [the test for overloads waits for a lock](N27-overload-test-waits-for-lock.md) |
| N28 | fixed | [a deploy fails with "already member of publication"](N28-table-published-twice.md) |
| N29 | fixed | [a migration in an earlier schema stalls all tables](N29-name-probe.md) |
| N30 | fixed | [a wider primary key is copied](N30-wider-primary-key.md) |
| N31 | fixed | [one row above 128 MiB stops all tables](N31-row-above-frame-limit.md) |
| N32 | fixed | [a standby checks queries that a deploy has replaced](N32-standby-checks-replaced-queries.md) |
| N33 | fixed | [a collation in an inaccessible schema stops all queries](N33-inaccessible-collation.md) |
| N34 | limit | [a migration in two transactions ends subscriptions](N34-migration-in-two-transactions.md) |
| N40 | fixed | [a deploy of another fan-out route hangs every primary](N40-deploy-spins-primaries.md) |
| N41 | fixed | [the routed copies of one transaction exceed the log's buffer](N41-copies-exceed-log-buffer.md) |
| N42 | fixed | [a move of large rows costs the primary its lease](N42-large-rows-lose-lease.md) |
| N43 | fixed | [a refused rewind withdraws routings](N43-refused-rewind-withdraws-routings.md) |
| N44 | fixed | [the switch to or from a routing resets with `query_changed`](N44-routing-switch-resets.md) |
| N45 | fixed | [a deployed column definition reset no query](N45-deployed-constraint.md) |
| N46 | limit | [a healthy gateway closes its connections during other nodes' faults](N46-cut-off-gateway-disconnects.md) |
| N60 | fixed | [a first result was below the previous connection's version](N60-removed-resume.md) |
| N61 | fixed | [waitForVersion confirmed a commit below a fork that the client had seen](N61-wait-below-seen-fork.md) |
| N62 | documented cost | [an outdated guard withholds unguarded queries](N62-outdated-guard-withholds-queries.md) |
| N63 | fixed | [obsolete sync requests withheld every subscribe](N63-obsolete-syncs.md) |
| N70 | fixed | [primaries served an empty database after a restore that could not open its file](N70-restore-of-unreadable-header.md) |
| N71 | limit | [running engines ignore a log that was restored to one server](N71-restore-to-one-server.md) |
| N72 | fixed | [a restore onto a used timeline number confirms a lost commit](N72-reused-timeline.md) |
| N73 | fixed | [a blocked primary keeps its lease while clients retry](N73-blocked-primary-keeps-lease.md) |
| N74 | fixed | [stalled uploads delay complete requests above 256 KiB](N74-stalled-uploads-delay-long-bodies.md) |
| N75 | fixed | [the backoff of a blocked primary delays a healthy standby](N75-backoff-delays-takeover.md) |
| N80 | fixed | [a cast below `OR` or `NOT` quoted another tenant's value](N80-nested-condition-error.md) |
| N81 | fixed | [a failing query without a table is never answered](H14-failure-without-a-table.md), with H14 |
| N82 | fixed | [a join on an `IN` list lost its index](N82-in-list-join-index.md) |
| N83 | fixed | [an argument of any type made a parameter text](N83-polymorphic-argument-type.md) |
| N84 | fixed | [further malformed guard annotations were ignored](N84-annotation-forms.md) |
| N85 | fixed | [`FILTER` typed a parameter before the aggregate's argument](N85-filter-parameter-type.md) |
| N90 | fixed | [an expression index prevents every copy](N90-index-function.md) |
| N91 | **open** | [after a takeover, an update of no input copies the table](N91-takeover-copies-generated-column.md) |
| N92 | fixed | [the source's copies starve its own probe](N92-copies-starve-the-probe.md) |
| N93 | fixed | [a discarded version confirms a missing write](N93-discarded-version-was-passed.md) |
| N94 | fixed | [an upgrade keeps A4's wrong values](N94-upgrade-keeps-wrong-intervals.md) |
| N95 | fixed | [a failover after a disk restore confirms a lost commit](N95-failover-after-restore.md) |
| N96 | fixed | [a lock on one table and a migration of another stop all queries](N96-lock-and-migration.md) |
| N100 | fixed | [the fork after an accepted loss took the epoch of a running primary](N100-reused-writer-epoch.md) |
| N101 | fixed | [a second announced restore forked to the same timeline](N101-second-announced-restore.md) |
| N102 | **partly fixed** | [non-voters kept the lost history after an accepted loss](N102-non-voters-with-lost-records.md) |
| N103 | **partly fixed** | [full disks never compact once the live rows exceed the reserve](N103-full-disks-never-compact.md) |
| N104 | fixed | [one transaction that does not fit on the disks blocks all commits](N104-record-larger-than-free-space.md) |
| N120 | fixed | [a quiet log keeps deleted rows on disk](N120-quiet-log-keeps-disk-space.md) |
| N121 | fixed | [a shared count below a `LIMIT` made a bulk insert quadratic](N121-shared-count-below-limit.md) |
| N122 | fixed | [a resume across a routing's completion is reset](N122-resume-across-a-routing.md) |
| N130 | fixed | [a query that the gateway refused for its limit was never requested again](N130-lower-subscription-limit.md) |
| N131 | fixed | [a version in `describe` entered shared fetches](N131-late-describe.md) |
| N132 | fixed | [the resume of a lagging query blocked every new query](N132-lagging-resume.md) |
| N133 | fixed | [Firefox reconnected a minute after a long outage](N133-firefox-backoff.md) |
| N134 | fixed | [a `subscribe` on a saturated link was never answered](N134-slow-link-starves-subscribe.md) |
| N135 | fixed | [`check` accepted guards that one special value satisfied](N135-optional-and-list-parameters.md) |
| N136 | fixed | [`fetchRows` lacked a commit that the client had confirmed](N136-fetch-rows-goes-back.md) |
| N137 | fixed | [a restarted gateway refused valid tokens](N137-pending-key-set.md) |
| N138 | fixed | [`loadMore` replaced every loaded row and key](N138-load-more-replaces-rows.md) |
| N139 | fixed | [an unusable resume token lifted the bound of `describe`](N139-unusable-token-lifts-bound.md) |
| N140 | fixed | [an invalid `Date` of another frame became NULL](N140-invalid-date-of-another-realm.md) |
| N141 | fixed | [large results never loaded with the `ws` package](N141-ws-message-limit.md) |
| N142 | fixed | [a parameter with a reserved JSON key ended all subscriptions](Q-reserved-json-key.md) |
| N143 | fixed | [a split resume kept healthy queries stale](N132-lagging-resume.md), with N132 |
| N150 | fixed | [a new table took the rows of a table in another schema](N150-table-of-another-schema.md) |
| N151 | fixed | [a deploy that copies a table resets unchanged queries](N151-resume-across-a-copy.md) |
| N152 | fixed | [surviving commits got `rewound` after a second restore](N152-second-restore.md) |
| N153 | fixed | [abandoning a restore lowered versions](N153-abandoned-restore.md) |
| N154 | fixed | [a simulated primary took over a PostgreSQL log](N154-primary-on-postgres-log.md) |
| N155 | fixed | [a deploy of thousands of queries blocked every engine](N155-many-indexes.md) |
| N156 | documented cost | [the upgrade resets unchanged queries](N156-upgrade-resets.md) |
| N157 | fixed | [`status --check` failed after the deploy that it asked for](N157-directory-error-outlasts-deploy.md) |
| N158 | fixed | [a restore failed if the empty log servers had `--accept-data-loss`](N158-restore-with-accepted-loss.md) |
| N170 | fixed | [a rolled-back savepoint is applied](N170-unreported-rollback.md) |
| N171 | fixed | [a reconnect drops the rows of an open transaction](N171-segments-before-the-anchor.md) |
| N172 | fixed | [a proxy that blocks one connection stops the source](N172-blocked-connection.md) |
| N173 | fixed | [a load waits for good for a disk that answers no read](N173-hung-disk-reads.md) |
| N174 | fixed | [an insert behind an open delete is lost](N174-insert-behind-open-delete.md) |
| N175 | fixed | [`current` preceded the rows](N175-current-before-rows.md) |
| N176 | fixed | [overlapping migrations share one timeout](N176-shared-migration-timeout.md) |
| N190 | fixed | [the demo's panel takes the focus from a field that is being typed in](N190-late-focus-in-the-demo.md) |
| N200 | fixed | [a tab tried the other gateways of a lost machine](N200-gateways-of-a-lost-machine.md) |
| N220 | fixed | [commits are applied against rolled-back rows](N220-commit-beside-rolled-back-stage.md) |
| N221 | fixed | [the WAL proof passes a promotion](N221-proof-passes-promotion.md) |
| N222 | fixed | [a commit without surviving rows becomes the anchor](N222-rolled-back-anchor.md) |
| N223 | fixed | [a transaction that a crash has ended stalls its table](N223-crashed-transaction.md) |
| N240 | fixed | [each large commit recomputed aggregates whose table had grown](N240-outdated-estimate.md) |
| N241 | fixed | [`check` refused correct guards](N241-correct-guards-refused.md) |
| N242 | fixed | [directories of `5d05f6e` were reported as corrupt](N242-format-3.md) |
| N260 | fixed | [a retried failover discarded one commit too few](N260-failover-across-a-gap.md) |
| N261 | fixed | [after a restart, a rewind above the head succeeded](N261-rewind-above-the-head.md) |
| N262 | fixed | [a rolling restart keeps an abandoned release](N262-older-edit-of-standby.md) |
| N263 | fixed | [a keyless failover discards twice although no response was written](N263-pause-before-failover-response.md) |
| N264 | fixed | [after a restart, a new failover is taken for an answered retry](N264-answered-retry-after-restart.md) |
| N265 | fixed | [one busy stream stops commits on disks that are 41% full](N265-reserve-counts-retained-changes.md) |
| N266 | fixed | [a resume before the first commit got a lower version](N266-resume-before-the-gap.md) |
| N280 | fixed | [primaries served an empty database after an interrupted restore from a pipe](N280-interrupted-pipe-restore.md) |
| N281 | fixed | [a periodic table swap postponed the failure of another query](N281-periodic-swap-postpones-refusal.md) |
| N282 | fixed | [`refreshToken` hid a failure of the token function](N282-refresh-without-connection.md) |
| N283 | fixed | [the copy of an unrelated table resets a resume across a routing](N283-copy-of-unrelated-table.md) |
| N300 | fixed | [a gateway kept its clients although another one was current](N300-partly-cut-off-gateway.md) |
| N301 | fixed | [`check` accepted a guard for one element of a list again](N301-one-element-guard.md) |
| N302 | **partly fixed** | [a new subscription fails for a version that its connection has passed](N302-late-failure-of-a-first-result.md) |
| N320 | fixed | [a standby that was cut off or down undid a later deploy](N320-unobserved-deploy.md) |
| N321 | fixed | [`rewind --data-dir` discarded the commits of another cluster](N321-manifest-of-another-cluster.md) |
| N322 | fixed | [a gateway adopts the empty log of a misconfigured engine](N322-gateway-adopts-empty-log.md) |
| N323 | fixed | [a log directory with only its watermark started as empty](N323-directory-with-only-a-watermark.md) |
| N324 | fixed | [three empty voters created a log beside non-voters with data](N324-empty-voters-beside-non-voters.md) |
| N340 | fixed | [a widened generated `varchar` or array stops its table](N340-widened-generated-text.md) |
| N341 | fixed | [a generated text of a floating-point number differs](N341-generated-float-text.md) |
| N360 | fixed | [a deploy below its token ended a resume](N360-resume-across-two-deploys.md) |
| N361 | fixed | [a large result alternates between the replicas](N361-result-alternates-between-replicas.md) |
| N362 | fixed | [a gateway behind a slow link declares itself cut off](N362-slow-link-counts-as-isolation.md) |
| N363 | limit | [a backlog of first results delays other tenants; fixed at 100 Mbit/s, not at 2](N363-backlog-of-results.md) |
| N380 | fixed | [`minimum_version` disabled `previous` in a one-shot query](N380-minimum-version-hides-previous.md) |
| N381 | fixed | [results after `fetchRows` could be older than its answer](N381-version-of-a-one-shot-answer.md) |
| N382 | fixed | [a hook without parameters ended all subscriptions](N382-undefined-hook-parameters.md) |
| N383 | fixed | [Firefox reconnected up to 60 s late after a gateway's refusals](N383-probe-of-a-refusing-gateway.md) |
| N384 | fixed | [`-- allow query: GUARD` was ignored](N384-other-keys-before-a-guard.md) |
| N385 | fixed | [`check` accepted a guard whose parameter removed no row](N385-untested-parameter.md) |
| N386 | fixed | [an invalid date of a date library was sent as NULL](N386-invalid-date-objects.md) |
| N387 | fixed | [a one-shot query with `previous` was refused by an older application](N387-previous-before-a-deploy.md) |
| N410 | fixed | [the WAL proof credits a run with the WAL of another](N410-proof-of-another-run.md) |
| N411 | fixed | [a silent first host pauses the stream at every probe](N411-silent-first-host.md) |
| N412 | fixed | [rows are parsed with old types during the migration timeout](N412-old-types-during-migration.md) |
| N413 | fixed | [a transaction widens a column and writes to it](N413-widen-and-write.md) |
| N414 | fixed | [a second restore confirms a lost commit](N414-second-restore.md) |
| N400 | fixed | [a commit that survived in PostgreSQL is reported as `rewound`](N400-surviving-commit-is-rewound.md) |
| N500 | fixed | [an upgrade keeps the wrong values of a widened generated column](N500-upgrade-keeps-generated-values.md) |
| N506 | fixed | [a restore during the upgrade confirms a lost commit](N506-restore-during-upgrade.md) |
| N600 | fixed | [a stale generated value that contains `NaN` is not kept](N600-stale-value-with-nan.md) |
| N660 | fixed | [a slot that is created after a restore confirms lost commits](N660-recreated-slot.md) |
| N661 | fixed | [the WAL proof reads another host of the URL](N661-proof-of-another-host.md) |
| N662 | fixed | [a `COMMIT PREPARED` disproves the history](N662-prepared-commit.md) |
| N663 | fixed | [a run without a sampled commit gets the WAL of another](N663-unsampled-run.md) |
| N664 | fixed | [a switchover and a switch back rewind surviving commits](N664-switch-back.md) |
| N665 | fixed | [the WAL proof waits for a lost backend](N665-proof-without-timeout.md) |
| N666 | fixed | [physical WAL is converted as text](N666-converted-wal.md) |
| N700 | fixed | [a commit with a replication origin disproves the history](N700-replicated-commit.md) |
| N701 | fixed | [one unpublished table stops all queries after a failover](N701-unpublished-table-blocks-reload.md) |
| N702 | fixed | [a restore loses a commit above the anchor, and it is confirmed](N702-lost-commit-above-the-anchor.md) |
| N703 | fixed | [with a read-only role, an extension stops all queries](N703-read-only-role.md) |
| N704 | fixed | [the repair of a migration resets the queries of another table](N704-repaired-migration.md) |
| N705 | fixed | [a return to the original primary reports common commits as rewound](N705-return-to-the-original-primary.md) |
| N706 | fixed | [after a large row was deleted, a deploy resets unchanged queries](N706-deleted-large-row.md) |
| N401 | fixed | [quotes in `secrets.env` became part of the secret](N401-quoted-secret.md) |
| N402 | fixed | [a cancelled load continued, and delayed the others](N402-cancelled-load-continues.md) |
| N403 | fixed | [a resume read the log without end](N403-repeated-past-read.md) |
| N404 | fixed | [wrong rows after a rewind, a restore of the log's disks and another rewind](N404-base-of-a-discarded-version.md) |
| N450 | fixed | [a first result waited for a version that a rewind had discarded](N450-rewound-one-shot-version.md) |
| N451 | fixed | [a subscription failed for a version below an earlier one-shot answer](N451-failure-below-a-one-shot-answer.md) |
| N470 | fixed | [a writer that restarted with the files in use undid the next deploy](N470-restart-with-files-in-use.md) |
| N471 | **partly fixed** | [the send window barely grew on a long round trip](N471-large-delta-slow-start.md) |
| N472 | fixed | [a keyless failover discards twice after a short pause](N472-close-counted-as-delivery.md) |
| N473 | fixed | [a second tab put a live view behind another tenant's large result](N473-second-tab-withholds-live-view.md) |
| N501 | fixed | [at the upgrade, a source deployed a directory that lacked a guard](N501-guard-lost-at-the-upgrade.md) |
| N502 | fixed | [outdated name resolution stopped all commits for good](N502-link-to-another-server.md) |
| N503 | fixed | [one comment kept a stored application from opening](N503-full-width-name-line.md) |
| N504 | fixed | [`status` reported an outage after a deploy that added a routing](N504-false-outage-after-a-deploy.md) |
| N522 | **partly fixed** | [the copy of a large table reset and stalled unchanged queries](N522-copy-resets-connected-tabs.md) |
| N523 | fixed | [resumes aborted both engines, again after each restart](N523-resumes-exceed-the-budget.md), also N525 and N527 |
| N680 | fixed | [the changes between two resume tokens aborted both engines](N680-changes-between-resumes.md) |
| N681 | fixed | [tokens that resume alone expired when they resumed together](N681-grouped-resumes-expire.md) |
| N682 | fixed | [the rows that resumes read from bases aborted both engines](N682-rows-from-bases-are-not-counted.md) |
| N683 | fixed | [the copy of a large, busy table resets unchanged queries](N683-copy-of-a-busy-table.md) |
| N761 | **partly fixed** | [a rewind to before a routing was complete reset results that had survived](N761-rewind-before-a-routing.md) |
| N740 | fixed | [concurrent resumes lost their bases and expired](N740-concurrent-reads-lose-their-bases.md) |
| N741 | fixed | [tokens from both sides of a deploy expired together](N741-tokens-around-a-deploy-expire-together.md) |
| N742 | fixed | [one tenant's old resumes block those of the others](N742-old-resumes-ignore-tenants.md) |
| N743 | fixed | [a rewind below the history expires surviving tokens](N743-deep-rewind-expires-surviving-tokens.md) |
| N744 | fixed | [bisected resumes exceed 10 s](N744-bisected-resumes-exceed-10-s.md) |
| N762 | limit | [engines on a busy link do not catch up after a short partition](N762-catch-up-on-a-busy-link.md) |
| N830 | fixed | [a backlog stayed on a slow log server](N830-backlog-stays-on-a-slow-log-server.md) |
| N831 | fixed | [large commits make an engine leave healthy log servers](N831-large-commits-change-the-source.md) |
| N890 | fixed | [resumes that needed different bases expired together](N890-resumes-need-different-bases.md) |
| N852 | **partly fixed** | [a load stays on a slow log server](N852-load-stays-on-a-slow-server.md) |
| N853 | fixed | [resumes on a slow disk ended subscriptions at the memory budget](N853-resumes-on-a-slow-disk.md) |
| N892, N894 | fixed | [tokens from after a rewind expired](N892-base-of-a-discarded-version.md) |
| N930 | fixed | [a retried catch-up made a later rewind keep discarded rows](N930-retried-catch-up-repeats-changes.md) |
| N961 | fixed | [the resumes of recent tokens aborted both engines](N961-unlimited-evaluations.md) |
| N1000 | fixed | [two tenants took all evaluations](N1000-two-tenants-take-all-evaluations.md) |
| N1003 | fixed | [other tenants resumed one view at a time](N1003-serial-resumes-beside-a-large-tenant.md) |
| N1020 | fixed | [beside four large tenants, another resumes one view at a time](N1020-serial-resumes-beside-four-tenants.md) |
| N1014 | fixed | [a restored WAL passed the head between two checks](N1014-wal-passes-the-head-between-two-checks.md) |
| N950 | fixed | [a restart after a large unpublished commit reloads](N950-streamed-commit-passes-the-anchor.md) |
| N951 | fixed | [after the crash of a backend, a failover reports surviving commits as rewound](N951-no-sample-after-a-backend-crash.md) |
| N952 | fixed | [a restore during the upgrade confirms a lost commit above the anchor](N952-restore-during-the-upgrade.md) |
| N953 | fixed | [a probe without a response causes handovers](N953-probe-causes-handovers.md) |
| N954 | fixed | [a return from a complete disk copy reports common commits as rewound](N954-return-from-a-disk-copy.md) |
| N780 | fixed | [the reload of an input beside large views exceeds `RLIMIT_DATA`](N780-reload-beside-large-views.md) |
| N684 | fixed | [two blocked resumes starved all others](N684-blocked-reads-starve-resumes.md) |
| N685 | fixed | [after a rollback, a resume used an old base and was reset](N685-rollback-selects-an-old-base.md) |
| N524 | fixed | [a further column made recent tokens expire](N524-further-column-expires-tokens.md) |
| N550 | fixed | [a result of many small rows waited for other tenants' large ones](N550-row-count-delays-small-results.md) |
| N640 | fixed | [a resume across a copy aborted both engines](N640-unchanged-resume-after-a-reset.md) |
| N642 | fixed | [a replica does not build a deployed index before a failover](N642-replica-lacks-a-deployed-index.md) |
| N505 | fixed | [`status --check` passed while a deployed query failed](N505-status-misses-refused-queries.md) |
| N507 | fixed | [a PEM file with a byte order mark got a misleading error](N507-pem-with-a-byte-order-mark.md) |
| N508 | fixed | [a test limited the time of a large transaction](N508-timed-routing-test.md) |
| N520 | fixed | [a refused deploy cancelled the one before it](N520-refused-deploy-cancels-another.md) |
| N521 | fixed | [the newest edit was ignored if an older directory's deploy had waited](N521-edit-during-a-waiting-deploy.md) |
| N540 | fixed | [a tab that did not read kept a shared view on a lagging engine](N540-unsent-answer-pins-a-view.md) |
| N541 | fixed | [opening a large view delays the tabs that already have it](N541-first-result-delays-its-view.md) |
| N542 | fixed | [a gateway could not open a link over a round trip of more than 200 ms](N542-no-link-over-a-long-round-trip.md) |
| N543 | fixed | [pacing hid the slow link of one engine](N543-pacing-hides-a-slow-link.md) |
| N544 | fixed | [tabs that did not read stalled their gateway](N544-merges-for-blocked-tabs.md) |
| N545 | fixed | [a subject was refused for the unsent results of others](N545-reader-pays-for-blocked-tabs.md) |
| N546 | fixed | [a view that was withheld from its first result on was never `stale`](N546-withheld-view-is-never-stale.md) |
| N547 | fixed | [a connection that waited for a new subscription was not `stale`](N547-unreported-wait-for-a-subscription.md) |
| N548 | fixed | [a tab that did not read missed a revocation after a deploy or an engine restart](N548-blocked-tab-misses-a-revocation.md) |
| N549 | fixed | [each large delta restarted a very large first result](N549-large-deltas-restart-a-first-result.md) |
| N651 | fixed | [the deltas behind a very large first result discarded it](N651-backlog-behind-a-first-result.md) |
| N652 | fixed | [a transfer of over a minute alternated between the replicas](N652-slow-transfer-restarts-every-minute.md) |
| N655 | fixed | [a burst of deltas during a first result is sent whole](N655-burst-behind-an-answer.md) |
| N720 | fixed | [the delta behind a slow first result moved its view](N720-delta-behind-a-slow-answer.md) |
| N721 | fixed | [a tab that did not read missed that a rewind had discarded its access](N721-blocked-tab-misses-a-rewound-grant.md) |
| N722 | fixed | [a first result can be older than a second `fetchRows` answer](N722-first-result-below-a-second-answer.md) |
| N725 | fixed | [each further tab raised the limit on a view's backlog](N725-small-answers-raise-the-backlog-limit.md) |
| N726 | fixed | [the client ignored the answer to its `sync` during a resume](N726-ignored-sync-answer.md) |
| N526 | fixed | [a value that a deploy had made unreadable stayed so after the rollback](N526-omitted-value-after-a-rollback.md) |
| N560 | fixed | [a Temporal date as a parameter threw an exception](N560-temporal-parameter.md) |
| N561 | fixed | [`check` refused a guard that tests a list with `<@`](N561-subset-guard-refused.md) |
| N582 | fixed | [a refused record was repeated only after 500 ms](N582-commit-cancels-retransmission.md) |
| N630 | fixed | [a second accepted loss repeated or lowered a recent timeline](N630-timeline-ahead-of-the-clock.md) |
| N631 | fixed | [behind HAProxy, every keyless failover after the first was ignored](N631-caller-that-closes-with-a-reset.md) |
| N632 | fixed | [a new commit gets `rewound` until a restored log forks](N632-new-commit-before-a-requested-fork.md) |
| N633 | fixed | [a restore reported success although it had restored nothing](N633-restore-succeeds-without-records.md) |
| N562 | **open** | [`DROP NOT NULL` resets some queries](N562-plan-depends-on-not-null.md) |
| N563 | limit | [several Firefox tabs resume late after an outage](N563-several-firefox-tabs.md) |
| N564 | fixed | [a pattern operator before a concatenation was grouped differently](N564-pattern-operator-precedence.md) |
| N580 | fixed | [a non-voter joined with lost records whose epoch number was repeated](N580-repeated-epoch-number.md) |
| N581 | fixed | [two restores within one second forked to the same timeline](N581-two-restores-in-one-second.md) |
| N611 | fixed | [a revocation after a discarded one was missed](N611-denial-repeated-after-a-rewind.md) |
| N620 | fixed | [an engine that reloaded returned to the slow log server that it had left](N620-restart-returns-to-a-slow-server.md) |
| N641 | fixed | [`check` accepted guards on a part of a list, or without a table](N641-subset-guards-that-leak.md) |
| N650 | fixed | [after `fetchRows`, a failing subscription stayed `loading`](N650-error-after-an-equal-one-shot-version.md) |
| N653 | fixed | [a gateway never became ready at a round trip of 400 ms](N653-distant-gateway-never-starts.md) |
| N654 | limit | [the retry of a slow failure delays its whole connection](N654-retry-delays-its-connection.md) |
| N670 | fixed | [disks whose rows take a third still fill for good](N670-compressible-overwrites.md) |
| N671 | fixed | [a reset from the network counted as the delivery of a failover](N671-reset-from-the-network.md) |
| N672 | fixed | [quick restarts of the log put a timeline ahead of the clock](N672-restart-number-ahead-of-the-clock.md) |
| N707 | fixed | [`quote_all_identifiers` made `text` an unsupported type](N707-quoted-type-names.md) |
| N723 | fixed | [a gateway far from its engines never left a replaced log](N723-distant-gateway-never-leaves-replaced-log.md) |
| N724 | fixed | [an engine or primary never started at a round trip above 200 ms](N724-distant-engine-never-starts.md) |
| N745 | fixed | [`check` accepted comparisons that test only a part of a list](N745-array-comparisons-in-guards.md) |
| N760 | fixed | [after a pause, old attestations counted as new](N760-pause-makes-old-attestations-fresh.md) |
| N798 | fixed | [the first attestation after a start counts as new](N798-first-attestation-counts-as-new.md) |
| N800 | fixed | [a deposed primary attested old rows](N800-deposed-primary-attests-old-rows.md) |
| N851 | fixed | [a delay on a link was adopted as a clock offset](N851-delay-adopted-as-an-offset.md) |
| N920 | **open** | [the primary's round trip to the log counts as lag](N920-round-trip-of-the-primary-counts-as-lag.md) |
| N921 | fixed | [a queued attestation of an earlier epoch counted as new](N921-queued-attestation-of-an-earlier-epoch.md) |
| N940 | fixed | [a gateway that started during a delay forgot it after 1 s](N940-started-gateway-forgets-the-delay.md) |
| N922 | fixed | [overlapping `fetchRows` calls can resolve out of version order](N922-overlapping-answers.md) |
| N941 | **open** | [a gateway stays cut off after a long restore to other addresses](N941-gateway-forgets-a-moved-cluster.md) |
| N801 | fixed | [consecutive failovers mark current results as stale](N801-consecutive-failovers-accumulate-lag.md) |
| N802 | fixed | [a step of the writer's clock counts as delay for a minute](N802-step-of-the-writer-clock.md) |
| N990 | fixed | [a suspension of the writer and the log counts as delay for a minute](N990-suspended-writer-and-log.md) |
| N991 | fixed | [an engine adopts its link's delay after a silence of the writer or the log](N991-silence-hides-a-delay.md) |
| N993 | fixed | [after a pause, an old update can precede `stale`](N993-old-update-precedes-stale.md) |
| N1100 | fixed | [a failover restarted the 2 s until `stale`](N1100-failover-restarts-the-lag.md) |
| N1101 | fixed | [a change that the gateway held back was no lag](N1101-unsent-change-is-no-lag.md) |
| N1102 | fixed | [a one-shot answer aged in the client without `staleness`](N1102-answer-ages-in-the-client.md) |
| N1103 | fixed | [a load of over 30 s outlasted its lease, and never ended](N1103-load-outlasts-its-lease.md) |
| E2 | fixed | [a constant delay was forgotten after a minute](E2-constant-delay.md) |
| V1 | fixed | [a tab was live while its resume waited](V1-live-while-a-resume-waits.md) |
| V4 | fixed | [a list with eight orders read its whole key](V4-eight-orders.md) |
| V9 | fixed | [`\u0000` in a `json` column failed its views](V9-nul-in-json.md) |
| N1002 | fixed | [an index without disk space blocks the builds of later inputs](N1002-index-without-space-blocks-others.md) |
| N992 | fixed | [a restart ignores a base whose version a rewind has discarded](N992-restart-ignores-a-surviving-base.md) |
| N1001 | fixed | [a tenant's fast resumes wait for its slow ones](N1001-fast-resumes-wait-for-slow-ones.md) |
| N1010 | fixed | [reconnects evict the first sample of a run](N1010-reconnects-evict-a-sample.md) |
| N1011 | fixed | [an origin's time causes a reload at the upgrade](N1011-origin-time-reloads-at-the-upgrade.md) |
| N1012 | fixed | [`check` accepted weak first conditions of a `CASE`](N1012-weak-case-conditions.md) |
| N1013 | fixed | [a value that is compared with a cast of a domain array is rounded](N1013-cast-of-a-domain-array.md) |
| N810 | fixed | [resumes in round-robin order aborted engines](N810-round-robin-resumes-abort.md) |
| N811 | fixed | [a row scan stops all commits on half-full disks](N811-row-scan-stops-commits.md) |
| N812 | fixed | [`check` accepted further guards that one element satisfies](N812-guards-that-resemble-a-full-test.md) |
| N871 | fixed | [`FROM ONLY` a partitioned table returned its partitions' rows](N871-only-a-partitioned-table.md) |
| N873 | fixed | [the cast of `xml` to `text` was accepted, and differed](N873-cast-of-xml.md) |
| N875 | fixed | [a table could not be published during its autovacuum](N875-autovacuum-blocks-publishing.md) |
| N915 | fixed | [a value that is compared with an array of a domain was not rounded](N915-array-of-a-domain.md) |
| D1 | fixed | [`check` left its settings in the application's connection pool](D1-settings-left-in-a-pool.md) |
| D2, D3, D8 | fixed | [a source broke `pg_restore`, failed queries during a reload, and cited an internal query](D2-restore-beside-a-source.md) |
| D4 | **open** | [`pg_upgrade` refuses the slot](D2-restore-beside-a-source.md) |
| D9 | fixed | [a scan in a slot's first snapshot could corrupt the table](D9-hint-bits-in-a-first-snapshot.md) |
| D10 | fixed | [old minor versions of PostgreSQL lose decoded changes](D10-minor-versions.md) |
| D11 | fixed | [a surviving slot did not avoid a reset](../synchronized-slots.md) |
| E3 | fixed | [for 5 s after a new overload, results used the built-in function](E3-new-overload.md) |
| E4 | fixed | [the default `sslmode` took rows from an unverified server](E4-unverified-postgres.md) |
| E5 | fixed | [casts and parameters ignored `array_nulls = off`](E5-array-nulls.md) |
| E8 | fixed | [three equivalences rested on samples](E8-sampled-equivalence.md) |
| E6 | fixed | [an ordered sum of floats differed from PostgreSQL's](E6-ordered-float-sum.md) |
| E11 | **partly fixed** | [a query without a claim or guard read a table whose policies it was to replace](E11-unrestricted-query-of-replaced-policies.md) |
| N960 | fixed | [the check for sentinel values refused correct guards](N960-sentinel-check-refuses-correct-guards.md) |
| N970 | fixed | [after a deploy that reads a further column, every catalog read makes its table wait](N970-false-wait-after-a-copy.md) |
| N971 | fixed | [one hidden name copies its table at every advance of another slot](N971-lagging-slot-repeats-copies.md) |
| N972 | fixed | [a transient lock on a replaced table fails a deploy](N972-lock-fails-a-deploy.md) |
| N973 | fixed | [an overload that fails one query's analysis stops all queries](N973-analysis-error-stops-all-queries.md) |
| N974 | fixed | [a deploy's copy drops the wait for the catalog](N974-copy-drops-the-wait.md) |
| N980 | fixed | [`check` refused "a member of every project, or an administrator"](N980-sound-alternatives-are-refused.md) |
| N981 | fixed | [the failure test of a nested subquery read all inner rows for each outer row](N981-failure-test-scans-the-inner-table.md) |
| N982 | fixed | [the failure test of a nested subquery read another tenant's unreadable value](N982-failure-test-skips-the-gate.md) |
| N983 | fixed | [an upgrade reset a query with a failure test](N983-failure-test-resets-on-upgrade.md) |
| N813 | fixed | [scratch files filled the disks, and all log servers exited](N813-scratch-files-fill-the-disks.md) |
| N820 | fixed | [while a query failed, row level security was ignored](N820-failed-query-hides-row-security.md) |
| N821 | fixed | [a closed connection skips the check of the WAL above the anchor](N821-closed-connection-skips-the-wal-check.md) |
| N822 | fixed | [an event trigger and an overload stop all queries](N822-event-trigger-and-overloads.md) |
| N823 | fixed | [a large transaction drops the columns of a failed query](N823-large-transaction-drops-columns.md) |
| N824 | fixed | [the time of a replication origin confirms a lost commit](N824-origin-time-confirms-a-lost-commit.md) |
| N825 | fixed | [a replicated commit sets `now()` to the clock of its origin](N825-origin-time-moves-now.md) |
| N826 | fixed | [a deploy waits without output while a deployed table is unpublished](N826-deploy-beside-an-unpublished-table.md) |
| N840 | fixed | [a rolling restart under fast overwrites stops commits](N840-ready-without-available-bytes.md) |
| N845 | fixed | [a deploy set `now()` to the clock of a replication origin](N845-deploy-takes-the-origins-clock.md) |
| N846 | fixed | [an anchor with an old origin time skips the check of the WAL](N846-anchor-with-an-old-origin-time.md) |
| N847 | fixed | [a surviving large commit is `rewound` after a failover](N847-streamed-commit-is-rewound.md) |
| N891 | fixed | [during a DNS outage, nodes do not reconnect](N891-dns-outage-stops-reconnections.md) |
| N893 | fixed | [the commands refuse a self-signed authority](N893-self-signed-authority.md) |
| N870 | fixed | [the test for overloads stops the stream for each query](N870-overload-test-stalls-the-stream.md) |
| N850 | fixed | [a deposed PostgreSQL source attests old rows](N850-deposed-source-attests-old-rows.md) |
| N872 | fixed | [`DROP COLUMN` is applied to the versions before it](N872-early-drop-column.md) |
| N874 | **open** | [a dropped column beside other changes looks like a swap of names](N874-dropped-column-looks-like-a-swap.md) |
| N876 | fixed | [a migration's second transaction is noticed late](N876-second-transaction-noticed-late.md) |
| N910 | fixed | [an origin's time without an `Origin` message moves `now()`](N910-origin-time-without-an-origin-message.md) |
| N925 | fixed | [a failed write of a scratch file or a compaction stopped a log server](N925-scratch-write-on-a-full-disk.md) |
| N926 | fixed | [a log server that kept measuring a stream never compacted it](N926-measurements-starve-compaction.md) |
| N942 | fixed | [a bulk load of compressible rows with a few updates still waits for scans](N942-compressible-rows-are-scanned.md) |
| N943 | fixed | [one of three equal log disks fills while its peers compact](N943-one-server-misses-its-merge.md) |
| N1410 | fixed | [a view kept the old version of a row whose unreadable value became readable](N1410-row-changes-between-two-scans.md) |
| E1 | fixed | [`now()` was NULL after a rewind](E1-null-time.md) |
| E7 | fixed | [an omitted computed default was stored as NULL](E7-omitted-default.md) |
| E10 | fixed | [a clock that was once far ahead kept `now()` there](E10-clock-from-the-future.md) |
| LEAK1, WRONG6 | fixed | [a changed definition kept its old plan](LEAK1-definition-at-another-reference.md) |
| LEAK2 | fixed | [a function read the wrong table on its search path](LEAK2-function-search-path.md) |
| LEAK3 | fixed | [a long or escaped table name skipped all policies](LEAK3-long-table-name.md) |
| LEAK4 | fixed | [access continued after a role had lost a schema](LEAK4-schema-usage-not-watched.md) |
| LEAK5 | fixed | [a function ran without `USAGE` on its schema](LEAK5-function-in-denied-schema.md) |
| LEAK6, T3402 | **partly fixed** | [a reverted policy was never applied](LEAK6-reverted-definition.md) |
| LEAK7 | fixed | [a policy that changed during a copy applied to earlier versions](LEAK7-definition-during-copy.md) |
| LEAK8, WRONG8 | fixed | [an inlined call had the name, collation and scale of its body](LEAK8-call-keeps-properties-of-its-body.md) |
| LEAK9, E11, U28 | **partly fixed** | [the checker took a client's choice for a join](LEAK9-client-selects-rows-through-a-subquery.md) |
| LEAK10 | fixed | [a token without an optional claim got more rows](LEAK10-null-test-exempts-every-use.md) |
| LEAK11, U29 | **partly fixed** | [`schema.sql` skipped clauses that restrict a role](LEAK11-schema-file-skips-access-clauses.md) |
| LEAK12 | fixed | [an error quoted the value of a hidden row](LEAK12-error-quotes-hidden-value.md) |
| LEAK13 | fixed | [the cache returned a previous user's rows](LEAK13-cache-of-previous-claims.md) |
| LEAK14 | fixed | [a move used the previous user's token](LEAK14-move-with-previous-token.md) |
| LEAK15 | fixed | [a command sent the admin token to a proxy](LEAK15-admin-token-sent-to-proxy.md) |
| WRONG1 | fixed | [`livejoin.mutations` confirmed a lost commit](WRONG1-lost-mutation-confirmed.md) |
| WRONG2 | fixed | [an error of a half-applied transaction ended subscriptions](WRONG2-failure-of-half-a-transaction.md) |
| WRONG3 | fixed | [rows of `livejoin.mutations` vanished](WRONG3-mutation-rows-vanish.md) |
| WRONG4 | fixed | [an optimistic row showed twice](WRONG4-doubled-optimistic-row.md) |
| WRONG5 | fixed | [`loadMore` brought deleted rows back](WRONG5-load-more-from-cache.md) |
| WRONG7 | fixed | [another overload ran than in PostgreSQL](WRONG7-unsupported-overload.md) |
| WRONG9 | fixed | [server-sent events showed old rows as current](WRONG9-event-stream-staleness.md) |
| WRONG10 | fixed | [a slow Python loop got old rows as current](WRONG10-python-backlog.md) |
| WRONG11 | fixed | [cached and preloaded rows ignored mutations](WRONG11-stored-rows-and-mutations.md) |
| MEM1 | fixed | [an import beside one open page aborted the engine](MEM1-import-aborts-engine.md) |
| MEM2 | fixed | [concurrent first results deadlocked an engine](MEM2-first-results-deadlock.md) |
| MEM3 | fixed | [unfinished standbys kept resumes from ever finishing](MEM3-unfinished-standbys-block-recovery.md) |
| MEM4 | fixed | [concurrent joins aborted both engines in a loop](MEM4-first-results-abort-engines.md) |
| MEM5 | fixed | [one user's parameters aborted a gateway](MEM5-uncharged-requests.md) |
| MEM6 | fixed | [closed views kept their memory while their lane had another view](MEM6-closed-views-keep-memory.md) |
| PG3 | fixed | [one locked table stopped all queries](PG3-lock-blocks-catalog-read.md) |
| PG4, PG7 | fixed | [a migration delayed the queries of other tables](PG4-migration-stalls-all-tables.md) |
| PG6 | fixed | [a query that failed for 5 s lost its tables](PG6-failed-query-discards-tables.md) |
| TIME1 | **partly fixed** | [each resume token of an open view gets its own evaluation](TIME1-resumes-are-evaluated-per-token.md) |
| TIME2 | fixed | [the catch-up after a long lag of an input takes over 10 s](TIME2-slow-catch-up-after-a-lag.md) |
| TIME3 | **partly fixed** | [a rewind past a commit of over 90 s ago loads its input again](TIME3-old-rewind-reloads-input.md) |
| TIME4 | fixed | [a deploy that only adds a query stalls an unchanged join](TIME4-added-query-retires-routing.md) |
| TIME5 | fixed | [the first rewind of a stored row sorts its whole input](TIME5-rewind-builds-indexes.md) |
| TIME6 | fixed | [the crash of one engine makes the others unready](TIME6-crash-makes-all-engines-unready.md) |
| TIME7 | **partly fixed** | [a restart of all engines takes 54 s at full size](TIME7-restart-of-all-engines.md) |
| TIME8 | fixed | [a surge of new views delays first results and deliveries](TIME8-surge-of-new-views.md) |
| TIME9 | fixed | [views change their engine again and again on busy hosts](TIME9-views-move-on-busy-hosts.md) |
| TIME10 | **partly fixed** | [an overload outlasts its cause](TIME10-overload-outlasts-its-cause.md) |
| TIME11 | **open** | [unanswered views keep moving between two busy engines](TIME11-unanswered-views-keep-moving.md) |
| TOOL1 | fixed | [HAProxy kept tabs from the ready gateway](TOOL1-haproxy-prefers-unavailable-gateways.md) |
| TOOL2 | fixed | [a large transaction disconnected all proxied writers](TOOL2-status-waits-for-large-transaction.md) |
| TOOL3 | fixed | [HAProxy reported a long deploy as failed](TOOL3-haproxy-ends-long-deploy.md) |
| TOOL4 | fixed | [`finalize-upgrade` ignored a silent old node](TOOL4-finalize-ignores-silent-node.md) |
| TOOL5 | fixed | [an edit of a row with a large float threw](TOOL5-large-float-in-edit.md) |
| TOOL6 | fixed | [two large results never rendered under Suspense](TOOL6-suspense-with-large-results.md) |
| TOOL7 | fixed | [`livejoin subscribe` never connected on a terminal](TOOL7-subscribe-never-connects.md) |
| TOOL8 | fixed | [a token's expiry during a resume ended a Python subscription](TOOL8-python-token-expiry.md) |
| TOOL9 | fixed | [a first `mutate` without a gateway never settled](TOOL9-mutate-without-gateway.md) |
| TOOL10 | fixed | [the limit on guarded elements caused a request loop](TOOL10-guard-limit-loop.md) |
| TOOL11 | fixed | [a missing `--app` directory prevented a writer's restart](TOOL11-unused-directory-prevents-start.md) |
| TOOL12 | fixed | [no deploy is accepted for a required `bytea` column of `0a24ba4`](TOOL12-required-bytea-after-upgrade.md) |
| TOOL13 | fixed | [a rolled-back node keeps leaving the member list after a restore](TOOL13-gossip-version-after-restore.md) |
| TOOL14 | fixed | [`livejoin up` never deploys an edit from before its first start after an upgrade](TOOL14-up-misses-an-edit.md) |
| TOOL15 | fixed | [a rewind on the highest timeline aborted the primaries](TOOL15-highest-timeline.md) |
| TOOL16 | fixed | [two declared orders over a `FULL JOIN` are refused](TOOL16-declared-orders-over-full-join.md) |
| TOOL17 | fixed | [two refusals named the wrong cause](TOOL17-refusals-name-the-wrong-cause.md) |
| TOOL18 | fixed | [the generated type of a large float in built `jsonb` was wrong](TOOL18-large-float-in-jsonb.md) |
| TOOL19 | fixed | [`livejoin status` has no notice of a deploy that waits for a transaction](TOOL19-no-notice-of-a-waiting-deploy.md) |
| TOOL20 | fixed | [misleading reports and failing commands with the role of the README](TOOL20-unprivileged-role.md) |
| TOOL21 | fixed | [a new filter set `isLoadingMore`](TOOL21-is-loading-more.md) |
| TOOL22 | fixed | [the demo's failed title overwrites a newer one](TOOL22-failed-title-overwrites-a-newer-one.md) |
| TOOL23 | fixed | [the demo repeats, loses and reorders writes](TOOL23-demo-repeats-and-reorders-writes.md) |
| TOOL24 | fixed | [the demo's list is cut off, and does not mark old rows](TOOL24-demo-list-is-cut-off.md) |
| TOOL25 | fixed | [the cost of a query counted each file once per index](TOOL25-disk-cost-counts-files-repeatedly.md) |
| T1 | fixed | [a resent pipeline applied a transaction after a later one](T1-resent-rejection-commits-late.md) |
| T2 | **partly fixed** | [several large, busy views stall their connection](T2-unaligned-gaps-stall-a-connection.md) |
| T3 | fixed | [a drain omitted an event stream without a first result](T3-drain-of-starting-event-stream.md) |
| T4 | **partly fixed** | [deltas below 256 KiB delay other tenants without a bound](T4-medium-deltas-bypass-the-window.md) |
| T5 | fixed | [a voter that stopped just after another fell silent could not restart](T5-clean-stop-names-a-silent-witness.md) |
| T6 | fixed | [a gateway that stops as soon as its replacement is ready moves no tab](T6-drain-misses-a-new-gateway.md) |
| T7 | fixed | [keys never expired between frequent failovers](T7-keys-never-expire.md) |
| T101 | fixed | [a paused tab painted old rows as `live`](T101-queued-message-after-pause.md) |
| T102 | fixed | [a committed `mutate` was rejected](T102-round-trip-of-another-mutation.md) |
| T103 | fixed | [a gateway that was lost during a large message left old rows current](T103-gateway-lost-in-large-message.md) |
| T104 | fixed | [`mutate` resolved for a commit that a rewind had discarded](T104-mutate-confirms-rewound-commit.md) |
| T105 | fixed | [one table that could not be replicated blocked every deploy](T105-unreplicable-table-blocks-deploys.md) |
| T106 | fixed | [a change between 0 and -0 inside an array was dropped](T106-nested-negative-zero.md) |
| T201 | fixed | [a source built on an interrupted restore](T201-source-on-interrupted-restore.md) |
| T202 | fixed | [a reload completed a deploy that had to fail](T202-reload-adopts-failing-deploy.md) |
| T203 | fixed | [a deploy without `allow_breaking` can end subscriptions](T203-deploy-ends-new-subscriptions.md) |
| TOOL26 | fixed | [the documented config map omitted `queries/`](TOOL26-config-map-omits-query-files.md) |
| T1901 | fixed | [HAProxy ran a query that timed out 11 times](T1901-haproxy-repeats-timeouts.md) |
| T1903 | fixed | [the replacement of a log server at another address could wait forever](T1903-moved-log-server-leads.md) |
| T1904 | fixed | [no alert reported a broken query, and a refusal did not name the finalization](T1904-missing-alert-and-hint.md) |
| T305 | **partly fixed** | [`finalize-upgrade` ignores an old node that fell silent before all others restarted](T305-finalize-forgets-a-silent-node.md) |
| J1 | fixed | [a live update could wait for memory for ever](J1-updates-wait-for-memory.md) |
| J2 | fixed | [a node never closed the link of a silent peer](J2-silent-peers.md) |
| J3 | fixed | [a drain waited for standbys that their target refused](J3-drain-waits-for-refused-standby.md) |
| U7 | fixed | [a definition used the built-in operator instead of a user-defined one](U7-operator-in-definition.md) |
| U10 | **open** | [ICU's comparison contradicts its sort keys](U10-combining-marks-under-icu.md) |
| U13 | **open;** no fix is possible | [a client that does not know `outcome_unknown` gets `rewound`](U13-old-client-gets-rewound.md) |
| U18 | fixed | [a copy reset the subscriptions of its table](U18-copy-resets-subscriptions.md) |
| U20 | fixed | [a change of claims was reported as `expired`](U20-expired-after-claim-change.md) |
| U22 | fixed, with a limit | [an accepted deploy ended subscriptions](U22-accepted-deploy-ends-subscriptions.md) |
| U27 | fixed | [a revoked user passed an outdated policy](U27-outdated-policy.md) |
| U43 | fixed | [large transactions accumulate in a backlog](U43-backlog-of-large-transactions.md) |
| U44 | fixed | [an engine that restarted every few minutes never deleted replaced rows](U44-old-bases-across-restarts.md), and [resumed tabs never returned to their gateway](U44-tabs-stay-away-from-home.md) |
| U50, U56 | fixed | [a tab tried gateways one at a time](U50-serial-handshakes.md) |
| U45 | fixed | [the window of fetches stopped limiting under overload](U45-expiring-fetch-window.md) |
| U47 | **partly fixed** | [standbys make engines fall behind that keep up without them](U47-standbys-saturate-engines.md) |
| U48 | **partly fixed** | [the backlog of a surge takes longer than the surge](U48-surge-drains-slowly.md) |
| U55 | **open** | [one tenant's large work exceeds the delivery limit](U55-large-work-of-one-tenant.md) |
| U49 | fixed | [a rolling restart makes the other engines load its partitions](U49-rolling-restart-moves-partitions.md) |
| A16b | **open** | [a lost commit is confirmed after a restore of copied disks](A16b-restored-uncommitted-record.md) |
| PG1 | **partly fixed** | [a paused or lost source kept its locks](PG1-locks-of-a-paused-source.md) |
| PG2 | fixed | [a full log blocked PostgreSQL's shutdown and DDL](PG2-full-log-blocks-postgres.md) |
| PG5 | fixed | [a refused connection closed the working stream](PG5-refused-connection-stops-stream.md) |
| PG8 | fixed | [a source that was cut off from PostgreSQL kept its role](PG8-isolated-source.md) |
| PG9 | fixed | [overlapping savepoints kept a slot from being created](PG9-savepoints-starve-slot.md) |
| PG10 | fixed | [an open load delayed the truncation before it](PG10-load-after-truncation.md) |
| PG11 | **partly fixed** | [the checks of a large catalog exceeded their budget](PG11-catalog-check-budget.md) |
| PG12 | **open** | [the rollback of a large transaction restarts a running copy](PG12-rollback-restarts-a-copy.md) |
| PG13 | fixed | [a refused login sent the source back to a former primary](PG13-return-to-a-former-primary.md) |
| T1802 | fixed | [a reload rewound past a revocation that PostgreSQL still had](T1802-reload-rewinds-past-a-revocation.md) |
| T1902 | fixed | [a rolling upgrade waited for its own finalization](T1902-upgrade-waits-for-its-own-finalization.md) |
| T204 | fixed | [`remove-slot` dropped the slot of a running snapshot](T204-remove-slot-during-snapshot.md) |
| T301 | fixed | [a return to the first claims showed the rows of the second](T301-claims-return-within-a-round-trip.md) |
| T302 | fixed | [the Python client took a slow message for empty buffers](T302-python-slow-messages.md) |
| T303 | fixed | [a committed `mutate` was rejected after a gateway's pause](T303-answer-precedes-stale.md) |
| T304 | fixed | [a restore between two partition counts lost the rows of mutations](T304-restore-between-partition-counts.md) |
| U36 | fixed | [engines with a budget of 512 MiB were killed](U36-small-engines-exceed-budget.md) |
| U40 | fixed | [a copy did not end beside a stream that stayed behind](U40-copy-beside-lagging-stream.md) |
| U80 | fixed | [a source did not start if PostgreSQL streamed every transaction](U80-every-transaction-streamed.md) |
| U38, U19 | **open** | [what an engine's memory budget still does not cover](U38-engine-without-a-disk.md) |
| T403 | fixed | [a guard held without testing one of its keys](T403-guard-holds-without-a-key.md) |
| T404 | fixed | [a client could satisfy a condition on a claim by itself](T404-client-satisfies-a-gate.md) |
| T405 | fixed | [a token without an optional claim got redacted values](T405-optional-claim-removes-redaction.md) |
| T406 | fixed | [a sum with the latest rate was refused](T406-sum-over-one-sorted-row.md) |
| T407 | fixed | [the fix of LEAK8 stalled a rolling upgrade](T407-renamed-column-stalls-upgrade.md) |
| T408 | fixed | [an upgraded standby source checked the queries at the next cluster version](T408-standby-checks-at-the-next-version.md) |
| T409 | fixed | [a filter field read a table whose policies are replaced](T409-filter-reads-replaced-table.md) |
| T501 | fixed | [a change that only a blocked check saw was forgotten](T501-blocked-check-forgets-a-change.md) |
| T502 | fixed | [one locked definition kept every broken query from failing](T502-lock-delays-other-refusals.md) |
| T503 | fixed | [a lock on the row type of a function stopped all queries](T503-locked-row-type.md) |
| T504 | fixed | [renamed labels of an enum applied to earlier versions](T504-enum-labels-without-revision.md) |
| T401 | fixed | [`schema.sql` bound a view or policy against the end of the file](T401-definitions-bound-at-end-of-file.md) |
| T402 | fixed | [`schema.sql` still skipped statements that change access](T402-skipped-statements-changed-access.md) |
| T701 | fixed | [the fixes of T403 to T405 refused safe guards and queries](T701-safe-guards-are-refused.md) |
| T702 | fixed | [any condition on a key counted as its test](T702-condition-on-parameters-alone.md) |
| T703 | fixed | [an alternative without a claim opened a gate](T703-alternative-without-a-claim.md) |
| T704 | fixed | [two remainders of T406 and T407](T704-renamed-column-in-json.md) |
| T2801 | fixed | [old nodes served a query that only the new source refuses](T2801-query-that-one-release-refuses.md) |
| T2802 | fixed | [a deploy stored a query that the previous release cannot compile](T2802-deploy-unreadable-after-rollback.md) |
| T705 | fixed | [the Python client takes a stalled link for a quiet query](T705-python-stall-without-a-probe.md) |
| T601 | **partly fixed** | [a burst of one tenant's large views was cancelled as a whole, at each retry](T601-burst-is-cancelled-as-a-whole.md) |
| T1701 | fixed | [resumes waited without a bound for an engine whose disk writes hung](T1701-resumes-wait-for-a-hung-disk.md) |
| T1702 | fixed | [one engine's full disk stalled a deployed query for 60 s](T1702-new-table-waits-for-a-full-disk.md) |
| T1703 | fixed | [a query that read a further column waited for one engine's stuck reload](T1703-further-column-waits-for-a-reload.md) |
| T1704 | fixed | [a rejection outlived the rewind of its cause](T1704-rejection-outlives-a-rewind.md) |
| U35 | fixed | [one tenant's new filter shapes filled the engine's polls](U35-filter-shapes-fill-a-poll.md) |
| T602 | fixed | [one tenant held 85% of the pool, and another's single view was refused for good](T602-large-tenant-blocks-another.md) |
| T603 and T604 | fixed | [a lane kept its capacity while over a quarter of its rows stayed](T603-unused-capacity-stays.md) |
| T801 | fixed | [the fix of PG11 made healthy tabs `stale`](T801-large-catalog-is-stale.md) |
| T1001 | fixed | [a lane with half of its views closed frees little before a refusal](T1001-half-empty-lane.md) |
| T1002 | fixed | [a rebuild overfilled the pool, and open views ended](T1002-rebuild-overfills-the-pool.md) |
| T901 | **partly fixed** | [the fixes of T401 and T402 refuse safe schema files](T901-safe-schema-files-are-refused.md) |
| T902 | **partly fixed** | [further safe guards and queries are refused](T902-further-safe-guards-are-refused.md) |
| T903 | fixed | [`check` accepts conditions whose outcome a client decides](T903-negated-and-computed-tests.md) |
| T1101 | fixed | [a lookup by a parameter admits rows under `replaced_by_queries`](T1101-lookup-by-a-parameter-admits-rows.md) |
| T1102 | fixed | [an overlap of arrays tests a key through another element](T1102-overlap-through-another-element.md) |
| T1103 | **partly fixed** | [safe guards of two keys are refused](T1103-safe-guards-of-two-keys.md) |
| T1104 | **partly fixed** | [the fixes of T401 and T402 refuse safe queries](T1104-safe-queries-of-schema-files.md) |
| T1105 | fixed | [a row that either key selects admits both](T1105-row-that-either-key-selects.md) |
| T1201 | fixed | [a partition has no engine while both its replicas keep their placement](T1201-both-replicas-keep-their-placement.md) |
| T1202 | **partly fixed** | [JSON documents take more of an engine's disk than in `540a432`](T1202-json-rows-take-more-disk.md) |
| T1301 | fixed | [`up` never became ready if the primaries refused its admin token](T1301-readiness-depends-on-the-admin-token.md) |
| T1501 | fixed | [an added query is briefly unknown after the reply to its deploy](T1501-query-is-unknown-after-its-deploy.md) |
| T2001 | fixed | [a resume across the copy of an emptied partition was reset](T2001-empty-copy-passes-for-the-past.md) |
| T2002 | **open** | [a rewind to before a further column loads its input again](T2002-rewind-to-before-a-further-column.md) |
| T2003 | fixed | [one unreadable value made a deploy's copy unequal](T2003-unreadable-value-makes-a-copy-unequal.md) |
| T2004 | **partly fixed** | [an import during the load of a further column stalled unchanged queries](T2004-import-waits-for-a-widening.md) |
| T2301 | fixed | [a rewind restored revoked access for a query without a guard](T2301-rewind-restores-access-without-a-guard.md) |
| T2302 | fixed | [a slow login refusal returned the source to a former primary](T2302-slow-refusal-returns-to-a-former-primary.md) |
| T2703 | fixed | [each wait compiled all queries, and the delay caused the next wait](T2703-each-wait-compiles-all-queries.md) |
| T3702 | **open** | [an added unread column compiles all queries again](T3702-unread-column-compiles-all-queries.md) |
| T3101 | fixed | [the source moved between two promoted standbys with one timeline id](T3101-siblings-share-a-timeline-id.md) |
| T3102 | **open** | [a large fetch loses its backend while the log accepts nothing](T3102-large-fetch-outlasts-its-lease.md) |
| T3103 | **open** | [old rows are marked up to 0.2 s late](T3103-periodic-check-marks-late.md) |
| T3104 | **open** | [large updates that saturate the source keep a deploy waiting](T3104-large-updates-delay-a-deploy.md) |
| T3701 | fixed | [the source never returned to the followed host behind a refused one](T3701-refused-host-precedes-the-followed-one.md) |
| T3801 | open | [an earlier host of the URL can still block the source](T3801-earlier-host-blocks-the-source.md) |
| T3802 | open | [a restore with PostgreSQL drops the id of the backup's last commit](T3802-restore-drops-the-last-mutation.md) |
| T1401 | fixed | [results showed a discarded commit after a rewind during a reload](T1401-records-overtake-a-deferred-rewind.md) |
| T2101 | fixed | [the repair of one data file filled the disk with duplicates](T2101-repair-duplicates-intact-parts.md) |
| T2102 | **partly fixed** | [a replaced log server stopped fetching parts that fitted](T2102-repair-flushes-a-large-file.md) |
| T2303 | fixed | [the fixes of E6 and T402 refused safe queries](T2303-safe-sums-and-views-are-refused.md) |
| T2401 | **open** | [a rewind to shortly after an import reads the import again](T2401-rewind-reads-an-import-again.md) |
| T2402 | **partly fixed** | [a deploy switches before the engines have loaded a further input](T2402-deploy-switches-before-a-further-input.md) |
| T2403 | **partly fixed** | [a deploy never returned while rewinds recurred](T2403-rewinds-block-a-deploy.md) |
| T2201, T2202 | fixed | [regressions of the return home and of parallel handshakes](T2201-return-without-a-standby.md) |
| T2203 | fixed | [an engine without room for a view computed it again every second](T2203-refused-standby-without-a-backoff.md) |
| T2601 | **open** | [a large answer to a resume stalls the tabs that have the view](T2601-large-resume-stalls-live-tabs.md) |
| T2603 | **partly fixed** | [a resume from before a further column loaded its whole input](T2603-resume-across-a-further-column.md) |
| T2501 | fixed | [a hedged first result stalled the tabs that had the view](T2501-hedge-stalls-live-tabs.md) |
| T2502 | fixed | [after a rewind, a resent rejection committed after its successor](T2502-stream-continues-after-a-lost-rejection.md) |
| T2602 | fixed | [a rewind kept a pipeline open whose rejection had been replayed](T2602-replayed-rejection-is-not-tracked.md) |
| T2604 | fixed | [a tick hid the loss of a stored rejection](T2604-tick-hides-a-discarded-rejection.md) |
| T2605 | fixed | [tabs were returned and drained to a gateway that was ready but stale](T2605-tabs-move-to-a-stale-gateway.md) |
| T3301 | fixed | [the restored backup of a PostgreSQL log served revoked rows](T3301-restored-backup-serves-revoked-rows.md) |
| T3302 | fixed | [a standby with the epoch waited up to a second to repeat a fetch](T3302-takeover-waits-for-a-retry.md) |
| T3303 | fixed | [a backlog moved every second if only its samples were fast](T3303-backlog-moves-without-backoff.md) |
| T2704 | fixed | [a stale connection confirmed a lost commit](T2704-stale-connection-confirms-a-lost-commit.md) |
| T2705 | fixed | [the demo's counts disagreed with its cards after a failed move](T2705-demo-counts-after-a-failed-move.md) |
| T3401 | fixed | [a wait on a stale connection kept later waits from sending `sync`](T3401-check-of-a-stale-version-blocks-syncs.md) |
| T2701, T3403, T3404, T3405 | **partly fixed** | [a user whose policy fails could search hidden rows](T2701-failed-policy-reveals-matches.md) |
| T3501 | fixed | [after a lossy failover of PostgreSQL, a reset did not name the rewind](T3501-reload-hides-the-rewind.md) |
| T3601 | fixed | [the bases that are kept for resumes made the next deploy drop its inputs](T3601-replaced-bases-fill-the-disk.md) |
| T2702 | fixed | [a replaced table opened the policy of another table](T2702-replaced-table-in-a-policy.md) |
| T3001 | fixed | [`COLLATE` found another collation than PostgreSQL](T3001-collation-on-another-search-path.md) |
| T3002 | fixed | [a built-in function ran without `EXECUTE`](T3002-revoked-built-in-function.md) |
| T3003 | fixed | [the Python client returned the float 1e23 as a `Decimal`](T3003-python-float-as-decimal.md) |
| T3004 | fixed | [a hidden tab's token expired if its function returned the same one](T3004-hidden-tab-with-an-equal-token.md) |
| T1801 | fixed | [a policy that read a table of settings ended a guarded query](T1801-policy-reads-an-unjoined-table.md) |

## Without a number

| State | Bug |
| --- | --- |
| fixed | [`fetchRows` ignored its signal while the token function hung](Q-abort-during-token-request.md) |
| fixed | [A writer kept the slabs of expired keys](Q-pinned-slabs.md) |
| fixed | [`up` was ready before its source followed PostgreSQL](Q-ready-without-an-active-writer.md) |
| fixed | [`varchar(5)[]` lost its length](Q-array-type-modifiers.md) |
| fixed | [Q: a bad sector over the last frames passed for a torn write](Q-bad-sector-as-torn-write.md) |
| fixed | [A commented-out key in a PEM file stopped the gateway](Q-commented-out-key.md) |
| fixed | [A lagging source applies a new collation too early](Q-early-collation.md) |
| fixed | [One early expiry shortened the refresh interval for good](Q-early-expiry-shortens-refresh.md) |
| fixed | [A failed `refreshToken()` discarded a valid token](Q-failed-refresh-discards-token.md) |
| fixed | [A subscription ends with the failure of another version](Q-failure-of-another-version.md) |
| fixed | [`--cache-results` had no memory limit, and refused its subjects](Q-unbounded-result-cache.md) |
| fixed | [A row filter on an unread table stops all queries at the next reconnect](Q-filter-on-unread-table.md) |
| fixed | [A former primary is followed while new connections hang](Q-hanging-probe.md) |
| fixed | [A failover can leave stale rows in a fan-out routing](Q-inherited-fan-out-overflow.md) |
| fixed | [An interval with a fractional day after its time differed](Q-interval-fraction-after-time.md) |
| fixed | [A snapshot has a commit that PostgreSQL's sessions do not see](Q-invisible-commit-in-snapshot.md) |
| fixed | [JSON with 101 levels was accepted](Q-json-depth.md) |
| fixed | [`current_role` could read a column](Q-keywords-read-as-names.md) |
| fixed | [A copy of rows above 4 MiB does not give way to DDL](Q-large-rows-block-ddl.md) |
| fixed | [Names were not truncated to 63 bytes](Q-long-names.md) |
| fixed | [With 5,000 tables, each new column stops deliveries](Q-many-tables.md) |
| fixed | [A small generated value fails if its input exceeds 16 MiB](Q-large-generated-input.md) |
| fixed | [A virtual generated `varchar` is truncated where PostgreSQL fails](Q-virtual-varchar.md) |
| fixed | [A type is changed and changed back without a rewrite](Q-reverted-type-change.md) |
| fixed | [A primary whose list of log servers lacked the leader never became active](Q-partial-server-list.md) |
| fixed | [Two results differed from PostgreSQL 18](Q-postgres-18-results.md) |
| fixed | [A new query gets 404 right after `livejoin deploy`](Q-query-unknown-after-deploy.md) |
| fixed | [A `tstzrange` declared as `text` was shown in UTC](Q-range-text-in-utc.md) |
| fixed | [A renamed enum takes effect only at the next reconnect](Q-renamed-enum-type.md) |
| fixed | [A deploy accepts reordered enum labels](Q-reordered-enum-labels.md) |
| fixed | [A large first result is merged for ever](Q-repeated-merges.md) |
| fixed | [A repeated `livejoin rewind` discards newer commits](Q-repeated-rewind-command.md) |
| fixed | [A JSON key that the library reserves crashed engines](Q-reserved-json-key.md) |
| fixed | [Frequent restarts kept the horizon still](Q-restarts-stop-the-horizon.md) |
| fixed | [A restore from a pipe reported a truncated file](Q-restore-from-pipe.md) |
| fixed | [A resume from a lost timeline was never answered](Q-resume-from-lost-timeline.md) |
| fixed | [A shard copy times out on a slow link](Q-slow-shard-copy.md) |
| fixed | [Spaces in a list of addresses made a log server hang](Q-spaces-in-lists.md) |
| fixed | [A late refusal gives 409 for a rewind that commits](Q-stale-fork-refusal.md) |
| fixed | [`status --check` passes with a dead standby or engine](Q-status-misses-dead-nodes.md) |
| fixed | [`livejoin subscribe` showed old rows as current](Q-subscribe-hides-staleness.md) |
| fixed | [Two subscripts of a `jsonb[]` read inside its element](Q-subscripts-of-jsonb-array.md) |
| fixed | [Keys and claims that were misread](Q-token-options.md) |
| fixed | [Unaliased casts got other column names](Q-unaliased-column-names.md) |
| fixed | [Small updates of a row with a large TOAST value never commit](Q-unchanged-toast-values.md) |
| fixed | [The scans of a subquery held keys that no limit counted](Q-uncounted-scan-keys.md) |
| fixed | [`u&"a"` was read as `u & "a"`](Q-unicode-identifier.md) |
| fixed | [The parts of an abandoned transaction stopped all commits](../abandoned-parts-fill-the-buffer.md) |
| fixed | [A leader that received nothing delayed commits by 0.7 s](../deaf-leader-delays-commits.md) |
| fixed | [A feed sent records beyond the range of their batch](../feed-records-beyond-their-range.md) |
| fixed | [A restart listed parts as missing that its own snapshots covered](../restart-misses-merged-parts.md) |
| no longer occurs | `backup` failed at 8 Mbit/s on `76a3214`. It succeeds at 3 Mbit/s on `5d05f6e` |
| no longer occurs | `jsonb @>` on two arrays of 15,000 elements took 7.8 s. It delays another tenant by at most 0.16 s |
| refuted | `status --check` fails during an address change: it passes after each restart in the documented order |
| refuted | `useVersion` misses a change after React's `Activity` shows it again: a test passes without a fix |
| refuted by reading | Two clusters with one slot name give wrong rows: each reloads instead |
| refuted by reading | The rename of `secrets.env` has no directory sync |
| refuted | A refused edit leaves its new guard undeployed: a refused deploy must change nothing, and is reported |
| refuted | A resume with other claims must be reset as `query_changed`: its token does not match the result, for which the protocol specifies `expired` |
| refuted | A snapshot that a proxy alters reaches the client: an encrypted link fails instead (`deliver_no_altered_byte_of_an_encrypted_link`), and [a remote PostgreSQL is verified](E4-unverified-postgres.md). Without TLS it stays possible, and is outside the fault model |
| not reproduced | A reset on a silent log stalls: the slowest of 985 took 47 ms |

Seen once or suspected, and not examined since:

- Frequent deploys with rewinds stalled tabs for up to 18 s on a busy machine, without a control run.
- Replaced bases filled a disk of 3.7 times the table on a second deploy, and offline tabs got `expired`.
- With `connect_timeout=0` and a silent host, a source's file descriptors grew from 28 to 101 in 40 s.
- After `restore --timeline 5` with a running gateway, a surviving commit got `rewound`, as in [N632](N632-new-commit-before-a-requested-fork.md).
- In the simulation, a log server with a slow disk seemed healthy and [did not open a feed](N620-restart-returns-to-a-slow-server.md) for 2.8 s.
- On `76a3214`, an engine answered nothing for 20 s after a pause of 2 s.
- [One delivery on healthy nodes took 2.36 s](../fault-schedules-on-one-machine.md#runs), probably for lack of CPU time. Two further runs did not repeat it.
- In one random history on a heavily overloaded machine, a healthy gateway closed two connections with 1008. The error was not kept, and a second run of that seed did not repeat it.
