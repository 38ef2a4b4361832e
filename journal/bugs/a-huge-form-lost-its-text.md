# A form of over 4 MiB lost its text

**Cause.** The page couldn't read the form, and answered with a redirect to a screen that said so. Without scripts, the browser had the only copy, and dropped it.

**Fix.** The answer is 204, at which a browser stays where it is. A frame that reloads itself gives the reason. Lock is named in the address too, so it still locks, and says that the text is gone.

**Rejected.** A higher limit, which only moves the loss. `maxlength`, which cuts a pasted text in silence.

**Test.** `test_a_text_that_is_too_large_for_a_form_stays_in_it_until_a_lock`.
