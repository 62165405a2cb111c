# U13: a client that does not know `outcome_unknown` gets `rewound`

**Found by** a model that read the documents.

**Symptom.** With PostgreSQL, a client that does not send `"outcome_unknown": true` in `hello`, as that of `0a24ba4` does not, gets `rewound` for a commit that may have survived.

**Why the server cannot fix it.** Such a client knows two ends of a wait: a version at or above its own, which confirms the commit, and `rewound`. Neither is proven.

| Other answer | What that client does |
| --- | --- |
| `outcome_unknown`, or a further field | Ignores it. Without `rewound`, it takes the next update for a confirmation, of a commit that may be lost |
| Closing the connection | Reconnects and asks again, for ever, while its other results flicker |
| An error that ends the connection | Ends all its subscriptions |

`rewound` is the answer that makes a caller check the database. Both current clients declare the message.

**Test.** The expected failure `report_no_surviving_commit_as_rewound_to_a_client_without_outcome_unknown` in `crates/simulation`.
