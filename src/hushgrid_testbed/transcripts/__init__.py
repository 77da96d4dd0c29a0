"""Every message of a scenario's run, decrypted. docs/transcripts.md describes the files.

`recorder` logs messages as a node sends and receives them, `decoding` turns one pass's into `tables`, and
`files` keeps those as Parquet. No deployed node can import any of this.
"""
