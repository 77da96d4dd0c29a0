"""The enrolment authority, which the cooperative's board runs. No node imports it.

A change opens a `deployment` and alters its `register`: the `servers`, the `hosts` and the `certificates`.
Saving signs the parts of the directory that have changed, and commits them with the change to `storage`.
A command then has `node_folders` write what the nodes need. The enrolment `service` writes no folder.
"""
