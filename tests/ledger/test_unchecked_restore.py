"""A restore says so if it could not check the backup's signatures."""

from hushgrid.ledger.backup import back_up
from tests.console.support import Site, command
from tests.ledger.support import chain


def test_a_restore_with_a_damaged_directory_does_not_pass_for_checked(tmp_path, capsys):
    site = Site(tmp_path)
    site.ledger.resign()
    back_up(chain(2), backup := tmp_path / "backup.db")
    site.config.directory.write_bytes(b"damaged")
    assert command("ledger", "restore", backup, "--into", site.config_file) == 0
    assert "signatures were not checked" in capsys.readouterr().out
