"""The implementation of `shardfold.SiteLoop`. journal/site-loop.md has the alternatives."""
