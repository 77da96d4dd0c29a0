"""Every message of a scenario's run, decrypted. docs/transcripts.md describes the files.

`recorder` logs frames as a node sends and receives them, `decoding` turns one pass's frames into tables by
agent and edge, in all the `cells`, and `files` keeps those tables as Parquet. No deployed node can import
any of this.
"""
