"""Black-box tests of the `shardfold` binary."""
