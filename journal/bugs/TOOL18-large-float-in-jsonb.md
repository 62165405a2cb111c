# TOOL18: the generated type of a large float in built `jsonb` was wrong

**Found by** an independent model that tested the clients.

**Symptom.** The client returned 1e16 in `jsonb_build_object` as a string, and its generated type was `Float`.

**Cause.** `jsonb` prints all digits of a number, and the client keeps those of an integer beyond 2^53 in a string.

**Fix.** A float in built JSON has the type of a `numeric` there, `JsonNumber | Float`. That includes `json`, which can be cast to `jsonb`.

**Test.** `allow_a_string_for_a_large_float_in_built_json`. The script passes.
