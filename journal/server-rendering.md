# Server rendering, cached results and `livejoin dev`

**Problem.** A server rendered only "loading", each change of a parameter emptied a list, and an edit of a query needed two commands.

**One mechanism.** A preloaded result and a cached one are both a subscription that starts as held: it has rows, a handle and its own version, like a suspended one, and goes live by an ordinary resume.
The compact protocol names rows by index, so a one-shot answer needed only its `handle`. `nextjs.test.ts` checks that the HTML has the rows and that the socket does not carry them again.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where preloaded rows enter the client | At the subscription | During the render: a server's client is shared by all users |
| Their status | `stale`, with the cause `cached` | `live`: they are not at the version of the other results |
| A cached result that lacks the user's own write | `mutate` and `waitForVersion` remove it | Applying edits to the cache, which needs every confirmed mutation kept |
| How `dev` watches files | It reads them every 100 ms, and waits for two equal reads | File notifications: a dependency, and editors replace files in several steps |
| The slot after `dev`'s state is deleted | An unused slot named `livejoin_dev...` is dropped | Dropping any slot, which could be that of a stopped production cluster |

With `examples/boards` on a shared machine, three edits took 0.8 to 1.1 s from the save to the deploy on the gateway and the new types.

**Not done.** Nobody without knowledge of the code has built an application from the docs. The example is installed outside the checkout in its test, but its author wrote it.
