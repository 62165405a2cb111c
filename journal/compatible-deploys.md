# Deploys that keep open tabs

**Problem.** A deploy that added `AND (:x IS NULL OR ...)` ended every subscription of the query with `invalid_params` (V2), and nothing warned of it.
A tab kept its error after the cause was undone, until it reconnected (V3). `check --previous-app` refused `--postgres`, and `subscribe` refused `https://` (V6).

## Defaults

A default is stored as the JSON that a client would send, and is bound by the same code. Gateways already bind each subscription again at a deploy, so they
needed no change, and plans and fingerprints do not depend on defaults. Rewriting `:x` to `COALESCE(:x, 50)` was rejected: it cannot tell `null` from an
omission, and a guarded parameter would no longer be a key.

With independent defaults, a guard could test project 8 while its query reads project 7. So the guard's copy takes the query's default. Claims are the
exception: inheriting NULL would open a guard such as `NOT EXISTS (... user_id = :jwt_sub)`. Each statement declares its own, and an analysis follows the NULL
through it. Allowing only NULL-rejecting conjuncts would be simpler, but refuses `is_public OR EXISTS (...)`, the main use of an optional claim.

## Breaking changes

`Application::check_compatibility` asks one question: does the new application bind every request that the old one binds? Both writers and `check` call it.

| Option | Outcome |
| --- | --- |
| Always refuse | Chosen for the commands. The answer is deterministic, equals that of `check`, and covers offline tabs and one-shot queries |
| Refuse only if an engine has a view of the query | Chosen for a request that omits `allow_breaking`. A program that removes an unused query keeps working, and none ends an open tab by accident. It costs two rounds of reports, 1 to 2 s, and only for a breaking change |
| Compare result columns too | Rejected: no subscription ends, and the server cannot know which columns a page reads |
| Refuse in `livejoin up` | Rejected: after a restart with a renamed query, the developer would run the old files. It deploys, and logs each change |

## Retries

Polling as for `forbidden` would cost 400,000 failed tabs about 35,000 requests per second, without end. Instead a gateway sends `deployed`, 19 bytes, and the client
repeats each failed request once, after a random delay of up to 2 s. The message precedes the errors of its own deploy, so those cause no request.

## Open

Row keys are salted with the parameter values, so that they cannot link the rows of two views. A new parameter therefore changes them. The client reuses equal
row objects, but React mounts the rows' components again.
