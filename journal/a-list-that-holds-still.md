# A list that holds still

**The problem.** The desk drew its list afresh every two seconds and after every press, in the newest order. A model
tester's clicks hit a neighbouring row 5 times in 31, which muted the wrong tip and told a source "read". Ticks and the
scrolling were carried by two pieces of code, each with its own gaps: opening a thread lost both.

**The options.** None but the last was built.

| Option | Why not |
| --- | --- |
| Never change the list unasked | A desk that is left on a screen would show no tip |
| Stop refreshing under the pointer | A resting pointer would hide tips, and a click would still bring a new order with its page |
| Scroll so that the row under the pointer stays | A short list can't scroll, and the rows beside that one still move |
| Keep rows' places while the list is aimed at | Chosen |

**The rule.** `list.js` carries the list through every drawing. While the pointer is over it or a row is ticked, rows
keep their order, one that has left is dimmed, and new ones join at the foot. Rows are all of one height, so a
colleague's badge moves nothing. A finger doesn't hover, and a pointer can arrive just as the list changes, so a row that
has moved takes no click for 0.7 s. That time is a guess at how long the eye needs, and was not measured on people.

**Keys.** They act on the ticks, then the outlined row, then the open thread. If the outlined row leaves, the focus goes
to the list itself, where no key finds a thread. Otherwise a second key would have reached the open one. `r` and `n` open
the outlined row, since the sentence that follows needs a box, and the open thread's belongs to another source.

**What failed.** The first version kept a tick that a menu had made for itself. The desk also remembers ticks, for pages
without scripts, and a page that a script parses sends the field that asks for that. An older test caught it.
