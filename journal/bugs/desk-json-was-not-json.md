# Two desk commands ignored `--json`

**Found by** a model tester of the clients.

**How it showed.** `backup --json` printed nothing, and `serve --json` a bare address.

**Cause.** A backup's second step had its output dropped, and `serve` was not given the option.

**Fix.** Both print as the other commands do. A backup's exit code doesn't depend on whether that could be printed, which at first it did.

**Tests.** `a_server_gives_its_address_as_json_if_asked`, and two lines of `a_desk_is_made_backed_up_and_restored_and_each_mistake_names_its_cause`.
