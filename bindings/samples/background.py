"""One background run of a phone, which needs no passphrase. Give it to cron or a systemd timer:

17 * * * *  python3 background.py GENESIS FOLDER 25
"""

import sys
from pathlib import Path

from lanternwire import Source

genesis, folder, seconds = sys.argv[1:]
source = Source.open_suspended(folder, Path(genesis).read_bytes(), None)
status = source.run_for(int(seconds) * 1000)
print(status.trouble or f"{status.answered} of {status.slots} packets were answered.")
