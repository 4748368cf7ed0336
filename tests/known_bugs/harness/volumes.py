"""A group whose disks are ext4 volumes. Unlike a copied state/, a rolled-back volume passes for the original.

Needs mkfs.ext4 and loop devices.
"""
import hashlib
from pathlib import Path

from harness.case import run_shell
from harness.group import NAMES, RingGroup


class VolumeGroup(RingGroup):
    def __init__(self, directory, settings):
        run_shell("mount -t tmpfs tmpfs /dev/shm")  # For the run records.
        super().__init__(directory, settings, has_load=False)
        for name in NAMES:
            self._run_unmounted(name, f"truncate -s 600M {name}.image; mkfs.ext4 -q {name}.image")

    def _run_unmounted(self, name, script):
        run_shell(f"cd {self.directory}; umount {name}.disk; {script};"
                  f"mount -o loop {name}.image {name}.disk")

    def back_up_volumes(self, names):
        for name in names:
            self._run_unmounted(name, f"cp --sparse=always {name}.image {name}.backup")

    def roll_back_volumes(self, names):
        """Also removes their run records, which would expose the rollback, as a reboot does."""
        for name in names:
            self._run_unmounted(name, f"rm {name}.image; cp --sparse=always {name}.backup {name}.image")
            digest = hashlib.blake2b(bytes(self.get_disk(name)), digest_size=16).hexdigest()
            Path(f"/dev/shm/ftnat-run1-{digest}").unlink()

    def restart_nodes(self, names):
        for name in names:
            assert self.stop_nodes(name) == [0]
            self.start_nodes(name)
            self.wait_for_protection()
