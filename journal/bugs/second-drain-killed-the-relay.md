# A second `drain` killed the relay

- **Found by** a model tester of the operator's tools.
- **How it showed.** `drain`, Ctrl-C at the wait, and `drain` again: the relay stopped with a batch in hand, a link was cut, and the command said "Stopped."
- **Cause.** Any second signal meant "at once", and both `drain` and the service manager send SIGTERM.
- **Fix.** Only a further SIGINT hurries a node.
- **Test.** `a_node_that_is_getting_ready_to_stop_is_hurried_by_an_interrupt_and_not_by_being_asked_again`.
- **Cost.** A script that sent SIGTERM twice to skip the drain must send SIGINT.
