package cutline.control;

import java.time.Duration;

class MemoryTableTest extends TableContract {
    private final ManualClock clock = new ManualClock();
    private final Table table = new MemoryTable(clock);

    @Override
    protected Table table() {
        return table;
    }

    @Override
    protected void pass(Duration time) {
        clock.sleep(time);
    }
}
