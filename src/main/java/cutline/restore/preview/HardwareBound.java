package cutline.restore.preview;

import cutline.base.Units;
import cutline.hardware.Limit;
import java.time.Duration;

/**
 * What the hardware has to do with a forecast, on the shard that takes the longest to fill.
 *
 * @param filling by the resource that sets its time, before any correction by past restores
 * @param least what any restore of that data would need
 */
public record HardwareBound(String shard, Limit filling, Limit least) {
    public String describe() {
        return "filling " + shard + " is bound by " + filling.bound() + ". No restore could take less than "
                + Units.span(Duration.ofSeconds((long) Math.ceil(least.seconds()))) + ", with " + least.bound();
    }
}
