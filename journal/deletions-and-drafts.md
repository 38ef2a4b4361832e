# Deletions and drafts at the desk

Used as a newsroom would use it, the first desk lost work in two ways. "Delete all 120" in one tab
took the four real tips that another tab had just searched for, and a cancelled `#` left a box ticked,
so the next `#` took the thread that had been spared. And a half-written reply vanished at a lock, a
restart, or any other button. All three had one cause: what a form meant was kept outside that form,
in the session or in the browser.

## Deleting

| Option | Why not |
| --- | --- |
| Put the search's words in the address | Browsers keep addresses, and a search names what a source wrote |
| Ask with the browser's own dialog, as before | It shows no threads, and without scripts it doesn't appear |
| Put every thread's id in the form | A flood of 100,000 is 4 MB of form, and says nothing of what changed since |

So the session keeps each search under a number, and a deletion is planned first. The plan records each
thread's last tip and whether anyone had worked on it. A page shows the plan, and its answer takes only
the threads that are still the same. A number that the session has forgotten is an error, since an
empty search would find everything.

A confirmation can still be clicked through, so a deleted thread is kept for seven days. That is a cost
to a source, whose words stay on the disk longer, and so the same page offers to erase at once. The
seven days are counted from the network's day: counted from the desk's clock, a slow one would end them
at once.

## Drafts

The browser's storage would survive a cut link, but it is not encrypted and outlasts a lock. So a draft
goes to the program as it is typed, and lives in its thread, where it is encrypted and erased with it.
Each open page has its own, so two tabs don't overwrite each other. A thread's buttons are all one form,
so that they carry the text without scripts too.

A locked desk has no key with which to store a draft that arrives late. Each page carries a public key of
its reader's, and late text is sealed to that and held in memory until they sign in. A restart before
then loses it, and the sign-in page says so.

The key was first made from the member's name, so a new colleague of the same name opened a removed one's
text. It now comes from the passphrase's key, and the running program follows it through changes of passphrase.

A page names the last reply that it shows, and a text that its writer has sent since is neither sent nor kept again.
A token in the session would stop a double click, but not the same form arriving after a new sign-in. An id hashed
from the page's number and the text stopped both, but not a second tab with the same draft.

## Keys between two pages

Every action loaded a new document, and the browser drops the keys that fall between two. If it dropped the `r`, the
reply that followed ran as shortcuts.

| Option | Why not |
| --- | --- |
| Ignore shortcuts for a moment after each load | The text is still lost, and quick triage stalls |
| Hand the keys to the next document | The browser's storage is not encrypted, and some keys reach neither document |
| Shortcuts with a modifier | Browsers own most of those, and the text is still lost |

So the script fetches each page and puts it in place, holding the keys meanwhile. The server's pages and forms are the same
with scripts and without. The browser test types a whole triage at 30 ms a key on a link of 300 ms.

The focus also passed to the next row whenever one left the list, and shortcuts followed the focus. In Unread an opened
thread always leaves, so `h` then `m` muted its neighbour. Shortcuts now go to the open thread, and a row leaves a gap.

## Wrong guesses

- Keeping a refused change in memory, to save it later, suited the server. A command exits, so
  `desk reply` on a full disk promised a reply and lost it. Now a change is saved or it is not made.
- With the heap wiped as it is freed, a lock seemed to forget. A scan of the process found no text, but
  twelve copies of the root key. The system keeps a finished thread's stack, so those are wiped too.
