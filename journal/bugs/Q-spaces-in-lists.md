# Spaces in a list of addresses made a log server hang

**Found by** an independent model that tested the product, as a lead.

**Symptom.** With `LIVEJOIN_LOG_SERVERS="a:1, b:1, c:1"`, a log server started, and never reached its peers. An environment file with
CRLF line endings gave errors such as `invalid value '0'`, or a directory and secrets that ended with a carriage return.

**Cause.** Any text before the last colon counted as a host, and no value was trimmed.

**Fix.** The entries of every list option are trimmed, and a host must be a name or an IP address. One trailing carriage return is removed
from each variable. An empty entry of `--log-servers` stays an error, which now names the comma: an unset shell variable looks the
same, and ignoring it would change the number of servers.

**Tests.** `trim_an_address_and_refuse_one_that_cannot_resolve`, `start_a_log_server_from_an_environment_file_with_spaces_and_crlf`.

**Cost.** A secret in a variable cannot end with a carriage return.
