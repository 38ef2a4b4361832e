# Faint print vanished on a clear ground, and a rare JPEG was called damaged

- **Found by** model testers of the clients.
- **How it showed.** A chart with labels of 45% black and a white line was laid on black, which [our last fix](pictures-that-came-out-wrong.md) had brought in. One with white labels, a blue line and a dark one was laid on white. Both lost their labels. A sound JPEG that was sampled 3×1 was called damaged.
- **Cause.** Print under half opaque didn't count, and if no ground showed all print plainly the choice was white, even where another left it all legible. The decoder takes only horizontal sampling of 1, 2 and 4.
- **Fix.** Print counts from a fifth opaque. If no usual ground shows all print plainly, and white hides some, the ground is the shade that is furthest from all of it. Such a JPEG is refused by its name, with the advice to save it anew. Of 13 samplings from `cjpeg`, plain and progressive, the other ten all came out right.
- **What failed.** At first it was the first of five shades on which all was just legible. A model tester of the fix had near-black labels laid on black by that.
- **Also weighed.** A second decoder would read those JPEGs, but would double the code that a stranger's file can reach.
- **Test.** `labels_show_if_they_are_faint_or_share_a_chart_with_lines_of_every_shade` and `a_sound_file_of_a_rare_kind_is_not_called_damaged`.
