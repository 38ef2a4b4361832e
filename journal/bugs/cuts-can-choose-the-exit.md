# Hostile relays in the middle can make one of themselves the exit

**Found by** the model that designed the parting of cuts. The centre relay cuts both its links, and the order that parts them gives the cascade a new exit.

**Cause.** With the entry and the exit fixed, the centre relay has a middle neighbour in every order. So an end must move, or a cut link must stay, or the cascade must go.

**Not fixed.** A cut link that stays breaks the promise that a dropper loses it. A cascade that goes lets every hostile centre relay, a third of all, close its cascade with two free notices.
That is the mass damage which the ration of repairs can't hold: see `../fishing.md`. Both are worse than the gain, since every honest relay stays in the cascade.

**Test.** `cuts_between_middle_relays_make_none_of_them_the_exit` is expected to fail.
