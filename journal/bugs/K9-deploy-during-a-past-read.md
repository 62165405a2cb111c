# K9: a query that is deployed during a resume gets a reset

**Found by** a review of the code.

**Cause.** A read of past rows keeps the application of its start, and at its end takes the requests for the same inputs that have arrived since.
If a deploy had added a query or changed one back, the read lacked its plan, and the failure counted as a mismatch of the handle.

**Fix.** A read takes no further requests after a deploy.

**Test.** `past_results::tests::evaluate_a_query_that_was_deployed_during_a_read_of_its_inputs` in `crates/engine`.

**Cost.** One more read for those requests.
