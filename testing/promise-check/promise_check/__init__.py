"""Checks the manual's promises through gateways and commands, with a model of its own."""
