"""The auditor's log as members read it: on the command line, and over HTTP beside the auditor."""
