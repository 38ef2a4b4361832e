# Requiring a second factor, or saving a card, dropped typed text

**Found by** a model tester of the desk. A reply that was being written when `second-factor require` ran was neither
sent nor kept. Saving one card of Settings emptied the others.

**Cause.** Keeping a draft went through the gate that shuts out a member with no factor. Each save drew all of Settings
afresh.

**Fix.** Whoever is still signed in may hand in a draft, which shows them nothing, and is told that it was kept and not
sent. An edited card goes over to the new page whole. Copying only its values would pair them with newer hidden fields,
and so undo a colleague's change.

At first that notice could go missing: the page's periodic question about its draft was redirected to the page of second
factors, and took it. That question is now refused without a redirect.

**Tests.** `test_a_reply_that_is_being_written_when_a_factor_is_required_is_kept` and
`test_saving_one_card_leaves_what_is_typed_in_the_others`.

**Still open.** Without scripts the browser sends only the card that is saved, so the second test is an expected failure
there. One form for all cards would mend that, but Enter would press the same button in every card, and each save would
send every typed passphrase. It was not tried.
