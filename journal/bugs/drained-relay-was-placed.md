# A relay that had drained and stopped was placed, and lost a link

- **Found by** a model tester of the directory, and by the simulator (seed 9921974).
- **How it showed.** A spare stopped just before the reports for a repair. The repair placed it, and a probe drew a notice. In the seed, agreement lost its quorum after the reports, and finished when the relay had gone.
- **Cause.** A relay stayed to decline a place only around a draw. Repairs are reported in any round.
- **Fix.** It stays for 2 rounds and 2 s after taking its offer back, and for as long as it hears some witnesses and not most.
- **Test.** `a_spare_that_drains_stays_until_no_repair_can_place_it`, and the seed.
- **Cost.** A spare takes 10 s to stop. With half of the witnesses down, any relay takes the full 20 rounds.
- **Left.** A relay that hears no witness at all doesn't wait, or stopping a whole network would take 20 rounds. Agreement that was cut short just then may still place it.
