# TOOL26: the documented config map omitted `queries/`

**Found by** an independent model that reviewed the documentation.

**Symptom.** `kubectl create configmap --from-file=DIRECTORY` skips subdirectories. An application with `queries/` would lack those queries, without an error if it also has a `queries.sql`.

**Fix.** The command takes the output of `deploy/kubernetes/flatten-app`, which joins the files as a deploy does.

**Test.** `check_flattened_application` in `scripts/check-deployment` compares the generated types of both directories. With `--dry-run=client`, `kubectl` omitted the queries of `examples/nextjs`, and now has them.

**Cost.** None.
