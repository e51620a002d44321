"""An actor's call gets a list of a slow task and of a call to itself. That can never end, but `why` follows only one of the
two, and says that the slow task is running. With `--control` the call gets only the call to itself.
"""

import sys
import time

import treadle

treadle.init(num_cpus=2)
slow = treadle.remote(lambda: time.sleep(3600))


@treadle.remote
class Bank:
    def total(self):
        return 0

    def move(self, me, is_control):
        return treadle.get([*([] if is_control else [slow.remote()]), me.total.remote()])


bank = Bank.remote()
ref = bank.move.remote(bank, "--control" in sys.argv)
time.sleep(3)
answer = treadle.why(ref)
treadle.kill(bank)
print("ok: why reports the deadlock" if "deadlock" in answer else f"BUG: {answer}")
sys.exit("deadlock" not in answer)
