# A removed token stayed valid while the credentials were being edited

**Found by** a model tester of access control. With an edit every 1.5 s, the token still committed after 30 s.

**Cause.** A server loaded the files only once two digests, 2 s apart, were equal.

**Fix.** It loads them 2 s after it has first seen a change, whatever has changed since.

**Cost.** A second edit that is in progress at that moment can be loaded partly, until the next reload. Installing files by a rename avoids that.

**Test.** `token_is_revoked_although_the_credentials_keep_changing`.
