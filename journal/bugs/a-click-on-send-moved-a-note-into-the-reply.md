# A click on Send moved a staff note into the reply

- **Found by** a model tester of the clients, with a driver that pressed at random over a slow link.
- **How it showed.** While a desk's page loaded, a journalist typed on in the notes, then a reply, and clicked Send. The note's words landed in the reply box, and a second press sent them to the source.
- **Cause.** The keys were held, so the reply box was still empty. The browser refused the form as incomplete before any script heard of it, and moved the focus there. Held keys go to the focus.
- **Fix.** While a page loads, a press on any form that the browser would refuse waits its turn, like every other press.
- **Cost.** That Send is refused with a notice, since its text was not on the screen when it was pressed.
- **Test.** `test_a_click_on_send_before_the_page_comes_puts_no_note_into_an_empty_reply`.
