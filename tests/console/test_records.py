"""The console's copy of the ledger."""

from types import SimpleNamespace

from hushgrid.console.records import Records


def test_a_head_that_was_read_in_the_middle_of_a_restore_is_not_shown_as_the_newest(site):
    chain = [site.commit() for _ in range(3)]
    heads = iter([chain[2], chain[1], chain[2]])
    records = Records(SimpleNamespace(head=lambda: next(heads), read=lambda at, most: chain[at : at + most]))
    for _ in range(3):
        records.poll()
        assert (records.recent.head, records.recent.lost_interval) == (chain[2], None)
