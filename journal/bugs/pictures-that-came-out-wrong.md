# Five kinds of picture came out wrong

- **Found by** a model tester of the clients.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A photograph lay on its side | The decoder's reader of the rotation tag takes neither a repeated prefix nor a long number | An Exif library reads it | `a_rotation_is_obeyed_after_…` |
| White paper in a high dynamic range became grey, 148 of 255 | Only ICC profiles were read | A PNG's code points are read too, and the reference white becomes the brightest | `the_paper_of_a_screenshot_…` |
| A JPEG that was cut short passed as whole | Any two bytes like an end marker counted, after the first scan or a byte of filling | Every segment and scan is walked | `a_jpeg_is_whole_only_with_…` |
| White print on a clear ground was blank | The ground was always white | It is white, black or grey, whichever is the first to hide none of the print beside it | `print_of_any_shade_shows_…` |
| A sound 12-bit or lossless JPEG was called damaged | Only arithmetic ones were named | They are named | `a_sound_file_of_a_rare_kind_…` |

- **Rejected.** Choosing the ground by the mean shade, by which a white box beside black print would hide the print.
- **A first fix failed.** It took the ground that hid the fewest edges. A model tester of the fix found charts whose pale grid outvoted their black labels, which then stood on black. `a_charts_pale_grid_…` guards that.
- **Cost.** One more library. Highlights above the reference white are cut off.
