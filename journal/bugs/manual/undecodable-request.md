# The manual said that a request which does not decode closes its connection

**Found by** a model tester of the limits. The request gets an error, and the connection stays open.

**Cause.** The manual was wrong. The released tests `invalid_handshakes_and_frames_get_errors_that_name_the_cause` and `random_frames_stop_no_server`
require that the connection stays usable. The frame's length is intact, so later frames are unaffected.

**Decision.** The manual was corrected, and the behaviour kept. Closing would turn the other requests in flight into unknown outcomes, and protect nobody.
