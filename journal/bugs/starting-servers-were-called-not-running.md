# `drain` and `status` called a server that had yet to start serving "not running"

- **Found by** a model tester of the operator's tools.
- **How it showed.** `drain` said that no server was running in the folder of one that waited for its founding. `status` told the operator of a starting relay to start it.
- **Cause.** A server announces its process only once it has opened its store and its ports.
- **Fix.** `drain` says that the coalition isn't founded yet, as `status` does, and how to stop the server. `status` says that it is not running or is still starting. It still can't tell which, since the demo takes an announcement to mean that the ports are open.
- **Test.** `a_meeting_outlasts_restarts_…` checks what `drain` says.
- **Cost.** None.
