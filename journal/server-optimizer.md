# Where the optimizer's step runs

**Problem.** With only a mean on the cluster, DiLoCo's momentum lived at the sites. A site that missed a day had to replay 72
rounds, and one that loaded the latest mean delta as weights went from a loss of 4.6 to 10.8.

| Option | Outcome |
|---|---|
| Step inside the final pass, as the division is | Not built. It saves one write and one read of the totals, but a row would wait for up to four more disk reads, a task would have up to four outputs, and speculation and rebasing would repeat the step for every discarded chain |
| A stage after the totals are accepted | Chosen. The fold is unchanged: its last pass is an ordinary checkpoint. The copy orders that bring a base to a new owner bring the step's inputs too, and a lost owner costs no resend |
| One state sum with interleaved variables | Not built. A sum for each variable has the size of a partial sum, and lets `adam` follow `sgd` by reading only the master weights |
| A rollback as an alias of the old round's sums | Not built. Retention decides by the round in a sum's name, so an alias would need reference counts. A rollback is instead a round without sites whose step copies |

A step that is not finite may be a damaged input. The aggregator therefore reads every input to its end and checks its digest
before it reports the failure; otherwise one flipped exponent bit on a disk would abort a round.

Flower's `FedAdam` has a bias correction that the specified arithmetic lacks. It is one scalar for each round, so the strategy
multiplies it into the learning rate, and the test compares with Flower's own result.

## The gradient of 16-bit weights

The gradient was `base - mean`, with the unrounded base. Sites train from the rounded one, so the rounding error of the base became a
gradient that undid each small step. With one of four sites adding one BF16 unit in each of 20 Nesterov rounds, the weight stayed at
1.000. From `served_base` it reaches 1.180, the BF16 value nearest to the exact 1.176. The step already read the rounded result, so this
costs no I/O. Each step records its formula, which its outputs' names cover, so the rounds of 0.2.0 still verify.
