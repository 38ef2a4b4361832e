# One server's endless response filled its callers' memory

**Found by** a model tester of the public port.

**How it showed.** A witness grew from 17 MiB to about 600, and an idle phone to 178.

**Cause.** Every call had the limit of a batch on a link, for each response, and any number of responses.

**Fix.** Each request has an allowance for all its responses together, by what it can earn. That also ends a stream of statuses.

**Test.** `a_server_can_send_no_more_than_a_request_could_earn_in_one_response_or_many`.

**What went wrong.** Our first version counted each byte twice, so one response had half its allowance, and the commands had none. A model tester who reviewed it found both.
`one_response_may_take_nearly_all_that_its_request_earns` shows the first.

**What is left.** A hostile door can still send a phone 4 MiB for each hello.
