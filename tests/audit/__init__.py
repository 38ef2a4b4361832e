"""An audit of the promises, from outside. `docs/development/outside-audit.md` describes it.

It is written from `docs/spec/` and shares no code with the system or with the lab's checker.
"""
