# One key for seals and proofs

**Problem.** A proof shows that its member knows the logarithm of a point `P`, which the verifier takes from the directory. The directories of 2374d0c list one key for a host: its X25519 exchange key. The proof's first version hashed a secret of its own into a new key.

| option | costs |
|---|---|
| enrol a new key | every host must reach the authority before it can bid again, and the directory grows by 32 or 64 bytes a host |
| use the certificate's Ed25519 key | the auditor has no certificates, so it would check one for each host. A renewed key would also change at another moment than the seal's |
| **use the exchange key, as XEdDSA does** | 8 µs a host, once, or 3 core-seconds for 400,000. Nothing to enrol, and both uses change at one version of the directory |

`key_of` is native, and gets the square root and the inverse from one power. A host's own pair takes a multiplication of 126 µs, so `key_pair` keeps it. Both times are from a busy machine.

## Why sharing the key is sound

This is an argument, with hashes taken as random oracles. It has had no outside review.

- **A proof gives nothing away about the key.** The key appears only in `τ`, beside the uniform `ρ0`. Whoever may choose the hashes can make proofs with the same distribution from `P` alone. So proofs don't help to break a seal.
- **An exchange doesn't help to forge.** Both of its uses, the seal key and HPKE, hash the shared point before anything depends on it. So an attacker can at most test a guess at that point. A forger gives up the logarithm all the same, which is taken to be hard even with such tests (the gap Diffie-Hellman assumption).
- **The prover's randomness** is an HMAC under the secret, of a hash that begins with the proof's own name. Nothing else uses the secret as a hash's key.
- **The sign of `x`** is one bit that X25519 doesn't publish. `P` always has an even `x`, and the negation has no branch.
- **Enrolling another's key** gains nothing: the thief can't prove for it, and a copied proof names the other's number.

## A key with a part of small order

`key_of` accepts one, since refusing it would take a whole multiplication for each host. The entry hashes the point as it is, and both verifiers ask only that the equation's residue has small order. So no weight of a batch changes a verdict. The test tries all eight parts, on both verifiers and both native paths.

## The price

A leak from either use now breaks both. The emulated prover's `τ` is `1 + e + e² + f·key`, so **one emulated proof gives away the exchange key,** and with it that home's seals. It lives in the testbed, which the product does not import.
