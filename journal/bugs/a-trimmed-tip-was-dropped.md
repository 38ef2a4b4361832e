# A tip without its last zeros was stored and never shown

- **Found by** a model tester who wrote tips from the specification.
- **How it showed.** Tips of 1,044 to 1,060 bytes were confirmed. The desk neither showed nor counted them.
- **Cause.** The decoder counted on padding for the zeros of the last three fields, and near a piece's end there is too little. An envelope that didn't decode was passed over in silence.
- **Fix.** The decoder adds a piece's worth of zeros. More would let two cells fill 64 KiB of the desk. A whole envelope that doesn't open or decode, or is too old, now counts among the tips that the desk can't open.
- **Test.** `a_tip_is_read_with_any_number_of_its_last_zeros_left_out` and `a_whole_envelope_that_cannot_be_read_is_counted`.
