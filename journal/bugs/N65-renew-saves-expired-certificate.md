# N65: `renew` saved an expired certificate

A review of the deploy commands, by a model, found it. A leader whose clock was over two years behind signed a certificate that had already expired.
`renew` replaced the working profile with it and exited 0. For an operator it also revoked the other profiles.

Only automatic renewals compared the two expiries. Every renewal by a coordinator now fails if the new certificate expires both before the present one
and within a year. One that merely expires earlier is taken, because the present one may be from a clock that was ahead. `renew --authority` has only
its own clock, and prints the expiry.

`test_renewal_by_a_coordinator_whose_clock_is_years_behind_keeps_the_profile` in tests/test_renewal.py covers it. The fix has no cost.
