"""The process that announces, settles and commits. It never sees a bid."""
