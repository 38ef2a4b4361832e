# Handing on a sole seat ended the documents

**Found by** a model tester of the coalition's tools.

**How it showed.** The charter was enacted, but the founder's witness, the relays and the replicas never heard of it. The heir waited for relays for ever.

**Cause.** The founder's authority sent its witness the document once, and in the same step stopped admitting it, which closed the link first. No address that the relays knew had the document.

**Fix.** Until the next document, authorities admit the witness of the seat that has left, and answer each of its greetings that shows it to be behind. It then tells the relays as usual.

**Test.** `a_lone_seats_witness_learns_of_its_heir_though_the_first_copy_is_lost`.
