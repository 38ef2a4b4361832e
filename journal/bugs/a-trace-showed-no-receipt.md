# A trace found no verdict on a hidden batch

- **Found by** a model that read the code.
- **How it showed.** An entry signed for a batch and hid it, and none of the phone's inquiries got through. A later trace ended with no verdict.
- **Cause.** A witness looks into a batch that it has never heard of only if it is shown the entry's receipt. The vault kept the packet without it.
- **Fix.** The diary and the vault keep the receipt, and a trace that gets no trail shows it to the witnesses. It is the same for the whole batch, so it says no more than the trace has.
- **Cost.** Under 400 bytes of the vault for each conversation. A packet that 0.5.0 noted has none.
- **Test.** `a_trace_finds_a_hidden_batchs_verdict_though_no_inquiry_got_through` and `a_trace_that_gets_no_trail_shows_witnesses_the_receipt_also_of_a_packet_that_left_while_locked`.
