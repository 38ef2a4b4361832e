# A paused door cost its phone the next slot

- **Found by** running `two_second_pauses_on_every_relay_in_turn_cut_no_link` on other seeds. Four of 60 failed.
- **How it showed.** One slot's first try was lost, and its ride carried the piece. No link was named, and nobody rested.
- **Cause.** In both traces that we read, the phone waited out the round at a paused door and called no other. One slow response raises a phone's path time to a quarter of a round, and it gives a door twice that. So a door that was paused in two slots in a row left no time for a second.
- **Fix.** A phone still calls earlier after one slow response. But it judges when to call another door by the lesser of its last two times.
- **Test.** That test, now on twelve seeds.
- **Cost.** A phone whose path really slows down may make a needless second call for one slot more.
