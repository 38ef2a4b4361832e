# A ticked box outside the list stopped the page's refresh

**Found by** a model reviewer of the desk's pages. While a picture was enlarged, its thread showed no follow-up, and the
page said that the desk wasn't answering. So did Settings, once anyone had a restriction.

**Cause.** The refresh took every ticked box for a row of the list, and threw when it found no list to put it in.

**Fix.** A tick goes over to the box with its id, which a picture's now has. Only a row is kept when it has no
successor.

**Tests.** `test_an_enlarged_picture_hides_no_follow_up_and_takes_no_typing` and
`test_open_settings_follow_the_desk_though_a_colleague_has_a_restriction`.
