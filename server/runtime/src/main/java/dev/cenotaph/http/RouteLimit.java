package dev.cenotaph.http;

import com.google.common.math.IntMath;
import dev.cenotaph.protocol.capacity.ResourcePool;
import io.javalin.http.Handler;
import java.math.RoundingMode;

/**
 * Limits how many calls of one long-running route, such as an export, run at once. A token never
 * has all the places. A call that finds none waits for one, while callers that hold one and have
 * stalled are cut off.
 */
public final class RouteLimit {
  private static final int WAITING_PER_PLACE = 16;

  private final ResourcePool places;

  /** {@code what} names a place in the answer to a call that gets none in time. */
  public RouteLimit(String what, int perToken) {
    // A pool lets one owner have ten sixteenths.
    int all = IntMath.divide(16 * perToken, 10, RoundingMode.CEILING);
    places = new ResourcePool(what, all, (long) WAITING_PER_PLACE * all);
  }

  /** As {@link Exchange#costing}, once the call has a place. */
  public Handler costing(long bytes, Handler handler) {
    return Exchange.costing(exchange -> exchange.awaitPlaceIn(places), bytes, handler);
  }
}
