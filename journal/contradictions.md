# Where the documents contradicted each other

An independent model listed these in `540a432`. Each was settled by a change of the behavior where a promise was broken, and of the text where that was only wrong.

| Topic | Changed | Outcome |
| --- | --- | --- |
| A crash causes no reset | Behavior | A copy of an unchanged table keeps its identity, so its subscriptions get a difference |
| Queries stay live during a deploy | Behavior | [O1](bugs/O1-reload-after-a-deploy.md), [N522](bugs/N522-copy-resets-connected-tabs.md) |
| A lost zone within 10 s | Behavior | [U50](bugs/U50-serial-handshakes.md). The guide's figure is the last one at full size |
| One commit per tab | Text | It holds for the live queries. A suspended one is marked |
| SQL that could differ is refused | Both | Sorted sums of floats are refused. The guarantee now names PostgreSQL 15 and the two lists of differences |
| Unlisted functions | Text | Two pages list them |
| Followed migrations | Text | They copy nothing, and reset only a query whose meaning has changed |
| Schema changes never show stale rows | Text | "Stale" meant "wrong" there. A copied table's queries are marked |
| The rollback of a large transaction | Text | The reference points to its exceptions. The changelog's entry belongs to a release, and stays |
| A resume without memory | Behavior | It is [refused within 5 s](memory-admission.md), and keeps its token |
| Other tenants are not affected | Both | A tenant that takes too much memory fails alone. The guide links to the steps that do not yield |
| Revocation always ends a subscription | Text | The guide names the exception, which stays open as [O17](bugs/O17-revocation-within-a-record.md) |
| The time to notice a silent gateway | Both | One figure, in the limits: 5.5 s, 2 s and two checks of 0.5 s. With another gateway in reach it is now 6 s |
| Slow links | Both | The gateway measures up to its socket, and the Python client the rest |
| What raises the cluster version | Behavior | Only `finalize-upgrade`, from `540a432` on. The changelog's other rule is that of the upgrade from `0a24ba4` |
| Backups with PostgreSQL | Text | They work, and are not needed |
| `check` changes nothing | Text | It runs the test of overloads, in a transaction that it rolls back |
| The engines' safe load | Text | One figure, 60% of a core. "Overloaded" means behind the log, which a gauge shows |
| A load balancer's idle timeout | Text | 50 s. Sockets and server-sent events are both silent for at most 40 s |
| Containers | Text | The guide says that the image has never been built. The pages on hosted databases and identity providers already said what is untested |
