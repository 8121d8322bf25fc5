# A call to a service failed when its connection was slow to open

Found by CI, at a load average of about 200. `check-service` said that its first answer was "cut short", and Jetty logged that it could not open an endpoint that was closed.

**Cause.** Connections are closed after 1.5 s of idling, so that none is reused just as a server drops it. That limit also ran while Jetty set a new connection up, which in a starved process includes loading its classes. Hubs use the same client.

**Fix.** A connection gets the short limit only once it has served a call. `check-service` also allows 30 s for connecting and for its first call, since the checker's own start is no fault of the service.

**Cost.** A connection that no call ever uses stays open for a minute.

**Wrong guess.** The limit on connecting was blamed first. It closes the socket before there is an endpoint, and gives "could not connect".

**Test.** `ServiceCallsTest.aConnectionMayBeSlowToOpenAndIsClosedSoonAfterItsCall` stalls the opening for 4 s. With the old limit it was seen to fail with the same message.
