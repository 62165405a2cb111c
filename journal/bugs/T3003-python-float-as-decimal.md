# T3003: the Python client returned the float 1e23 as a `Decimal`

**Found by** a review of the clients.

**Cause.** A number was a `float` only if Python's shortest text for it had the same value. PostgreSQL writes 1e23 as `9.999999999999999e+22`, since `1e+23` lies exactly between two floats.

**Fix.** A text with an exponent and up to 17 digits is a `float` too, if it is that float's correct rounding.

**Test.** `test_return_each_double_precision_value_as_a_float`.
