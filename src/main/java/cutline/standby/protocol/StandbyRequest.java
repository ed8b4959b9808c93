package cutline.standby.protocol;

import cutline.store.StoreAddress;
import java.util.List;

/**
 * What the operator asked for. It is saved with the operation.
 *
 * @param from the source's store, which is only read
 * @param routers the addresses that the command was given, which the agents try first
 */
public record StandbyRequest(StoreAddress from, List<String> routers) {}
