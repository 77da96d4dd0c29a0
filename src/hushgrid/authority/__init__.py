"""The enrolment authority, which the cooperative's board runs. No node imports it.

A change opens a `deployment`, alters its `register` in memory, and saves it. `publishing` then signs the
next directory, `storage` keeps the register, and `node_folders` writes what the nodes need.
"""
