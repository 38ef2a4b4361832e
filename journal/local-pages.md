# Keeping a local page from other local programs

**The problem.** The source's page and the desk listen on 127.0.0.1. In 0.1.0 a cookie alone guarded them, and a browser
sends a cookie to every port of a host. Another local page was handed both cookies, and with them read a tip and took the
desk's backup. Any local user could also replace a vault, since making one needs no passphrase.

Only the last of these was built.

| Option | Why not |
| --- | --- |
| A Unix socket | Browsers can't open one |
| A random name under `.localhost` | Cookies stay apart, but not every system resolves such names |
| A token in the page, sent by a script | The pages must work without scripts |
| The session in every address | It would stay in the browser's history, and work from there |
| **A secret path for each launch, and a cookie confined to it** | The address is new at each start, so it can't be bookmarked |

**History.** In 0.1.0 a mistyped passphrase was answered with a page, so Back and Reload sent the form again, and showed the
live words on a locked phone. The source's page now answers every form with a redirect, and keeps the words in the session
until they are typed back. `tests/browser/test_source_page.py` walks the whole history after a lock.

**Without scripts** nothing can empty a page at a lock. A clear frame lies over it, asks once a second whether the session
lasts, and turns opaque. Refreshing the page itself would throw away what was being typed.
