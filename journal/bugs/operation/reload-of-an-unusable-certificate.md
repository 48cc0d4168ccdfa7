# A reload installed a certificate that no client accepts

**Found by** a model tester of limits. After a reload with a certificate that had only the usage `clientAuth`, every new connection failed.

**Cause.** The reload verified the certificate only as a client's.

**Fix.** It is also verified as a server's.

**Test.** `reload_requires_both_key_usages`.
