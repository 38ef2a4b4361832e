# Two honest relays rested after one came back on an old disk

- **Found by** the simulator, in seeds 9912699 and 9922654.
- **How it showed.** A relay was down, was disputed, came back on an old disk, and rested with its neighbour as a pair.
- **Cause.** It learnt the time before the directories that it had missed, and signed its setback for a place in an epoch that it had already answered for. It signed again only for a later round, and so did a pool take only that.
- **Fix.** A setback follows another by its round and then by its epoch, in one function that relays and pools share.
- **Test.** Both seeds, kept as scenarios.
- **Cost.** None.
