# One lost long message made its link late

- **Found by** seed 91000061. Partitions of under half a round rested two honest pairs.
- **Cause.** A long message was sent again no sooner than a round after it, which is just when the link's timer runs out. So any break that lost one, however short, began a spell. No relay can plead so short a break, since it falls between pings.
- **Fix.** A relay that is not overloaded sends the first copy after ⅜ of a round, if asked. Later ones are still a round apart.
- **That did not mend the seed.** A lost list was resent only with the answers, and not while any long message was moving, which in a round of three parts is most of the time. A hop now keeps the answers, and asks for the lists alone.
  And TCP's backoff makes a break of half a round last over one. A wary relay now takes a gap in most witnesses' pongs as it does a short pause.
- **Cost.** A hostile neighbour gets one copy sooner.
- **Test.** `a_long_message_that_is_lost_once_makes_no_link_late`.
