"""The calls of sites and operators."""

from shardfold._arguments import Duration, Rate
from shardfold.client._operator import Operator
from shardfold.client._site import Client

__all__ = ["Client", "Duration", "Operator", "Rate"]
