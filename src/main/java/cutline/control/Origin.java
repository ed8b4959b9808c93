package cutline.control;

import java.util.UUID;

/**
 * A restore loaded {@code collection} from {@code source}. After a promotion the two are one.
 *
 * @param name the {@code DB.COLLECTION} that it gave it
 * @param isCopy whether the source had another name
 */
public record Origin(String name, UUID collection, UUID source, boolean isCopy) {}
