"""What `lanternwire source read` asks before it fetches."""

import os

from support import dense
from terminal import Phone, answer


def typing(phone, typed, *arguments):
    keys, terminal = os.openpty()
    with open(keys, "w") as keyboard, open(terminal) as stdin:
        print(typed, file=keyboard, flush=True)
        return phone.run(*arguments, stdin=stdin)


def test_a_long_reply_and_a_look_past_the_allowance_wait_for_a_yes(demo, tmp_path):
    phone, long = Phone(demo, tmp_path / "phone"), dense("Tell us more.", 5600)
    phone.json("send", "--to", demo["newsroom"], "About the greengage")
    answer(demo, "greengage", long)
    refused = typing(phone, "n", "read", "--wait")
    assert refused.returncode == 1 and "A long reply waits" in refused.stderr
    assert "Tell us" not in refused.stdout
    assert long.strip() in typing(phone, "y\ny", "read").stdout

    reads = (typing(phone, "n", "read") for _ in range(16))
    refused = next(read for read in reads if read.returncode)
    assert "often of late" in refused.stderr and "replies may be waiting" in refused.stderr
    answer(demo, "greengage", "And the sloe?")
    insisted = typing(phone, "n", "read", "--wait", "--yes")
    assert "often of late" in insisted.stderr and "And the sloe?" in insisted.stdout
