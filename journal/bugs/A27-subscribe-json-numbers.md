# A27: livejoin subscribe rounded numbers inside JSON

**Found by** an independent model that tested the clients.

**Symptom.** Long numbers in a `json` value were printed rounded, and `1e400` ended the command.

**Cause.** Each value was parsed into a `serde_json::Value`, whose numbers are doubles.

**Fix.** Since `953ba5e`, the command keeps each value as a `RawValue`.

**Test.** `print_a_json_value_on_one_line_with_every_digit`.

**Cost.** None.
