# N972: a transient lock on a replaced table fails a deploy

**Found** by an independent model that tested the fixes of migrations.

**Symptom.** A deploy added a query of a replaced table while `ANALYZE` kept the source from publishing it, and failed instead of waiting.

**Cause.** The fix of [N826](N826-deploy-beside-an-unpublished-table.md) treated a lock timeout like a missing privilege.

**Fix.** A lock on a table that deployed queries wait for fails no deploy.

**Test.** `finish_a_deploy_once_a_replaced_table_is_unlocked`.

**Cost.** None.
