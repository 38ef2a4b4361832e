# Replicas dropped slices for over a round after their disks had recovered

- **Found by** seed 44301814.
- **How it showed.** With the third replica down, slices failed that came under half a round after the other two disks had healed.
- **Cause.** A replica whose writes fail answers nothing, and tried its disk only once a round. It then had to list a peer, by when the exit had given up. This was found by rebuilding the seed's faults in a test, and not by tracing the seed.
- **Fix.** It tries eight times a round.
- **Test.** `two_replicas_answer_within_a_round_of_their_failing_disks_recovery`, at 24 moments of recovery.
