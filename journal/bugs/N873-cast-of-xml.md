# N873: the cast of `xml` to `text` was accepted, and differed

**Found by** an independent model that tested the PostgreSQL source.

**Symptom.** `document::text` lacked the declaration `<?xml ...?>`, which PostgreSQL keeps. The manual listed that cast as refused.

**Cause.** Only a cast through a function counted as different from the replicated text. The cast of `xml` is binary, but `xml_out` omits the declaration.

**Fix.** A binary cast counts too, unless the type's output function is that of `text` or `varchar`, as for `citext`. The stream lacks the declaration, so
the cast is refused.

**Test.** `refuse_the_cast_of_xml_to_text` in `crates/livejoin`.

**Cost.** A query with that cast has to select the column itself. The queries that read an `xml` column get one reset.
