# A minute from a cold start had no slot on a slow path

- **Found by** a model that read the code, and then measured.
- **How it showed.** On a path of three seconds, 2 of 24 one-minute runs carried no packet. At four seconds it was 5.
- **Cause.** A new process gave its first survey two seconds, and hung up on the answers. At four seconds it did so twice, and had the time after 14. We had blamed the early call, and thought that a minute was too short.
- **Fix.** The first survey waits six seconds for an answer. Once one has timed the path, the other servers get only the usual time, so a dead relay holds nobody up for longer.
- **Also weighed.** Storing the path's time would date the phone's last network, and be wrong on the next.
- **Cost.** A phone whose relays are all silent turns to the witnesses four seconds later. A minute has no room for a path of much over four seconds: it needs three round trips beside 48 seconds of waiting.
- **Test.** `so_it_does_on_a_path_that_takes_four_seconds`.
