"""Drivers that run rounds of weighted float32 averaging on other systems."""
