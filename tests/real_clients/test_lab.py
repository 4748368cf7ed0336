"""Types the commands of docs/start/lab.md into the lab's shell."""
import re
import subprocess
import sys
from pathlib import Path

from nat64_network import CLAT_ADDRESS, PHONE_ADDRESS
from network import FAR_ADDRESS


def test_the_tutorial_works() -> None:
    tutorial = (Path(__file__).parents[2] / "docs/start/lab.md").read_text()
    commands = "".join(re.findall(r"```sh\n(.*?)```", tutorial, re.DOTALL))
    commands += "sleep 600 &\n"  # Like the download, it keeps stdout open unless the lab ends it.
    result = subprocess.run([sys.executable, Path(__file__).with_name("lab.py")], input=commands, text=True,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, start_new_session=True,
                            timeout=300)
    print(result.stdout)
    assert re.search(r"^203\.0\.113\.\d:\d+$", result.stdout, re.MULTILINE)
    assert "outside1 has crashed" in result.stdout and "outside1 is starting" in result.stdout
    assert FAR_ADDRESS in result.stdout.split("--at now")[1]
    assert PHONE_ADDRESS in result.stdout and CLAT_ADDRESS in result.stdout
