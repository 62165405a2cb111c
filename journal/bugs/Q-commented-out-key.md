# A commented-out key in a PEM file stopped the gateway

**Found by** an independent model that tested the product, as a lead.

**Symptom.** A gateway refused a `--jwt-public-key` file in which each line of a retired key began with `#`.

**Cause.** The `pem` crate finds `-----BEGIN` anywhere in a line, and then failed on the `#` in the block's data.

**Fix.** A line on which other text precedes `-----BEGIN` is removed before parsing, so the rest of its block is ignored.

**Test.** `ignore_a_key_that_is_commented_out`.

**Cost.** None.
