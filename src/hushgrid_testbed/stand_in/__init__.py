"""Cells with no homes behind them, so that one machine can put millions before the real leader and auditor.

docs/stand-ins.md says what is real, and what is stood in for.
"""
