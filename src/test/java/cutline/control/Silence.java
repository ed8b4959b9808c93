package cutline.control;

import java.util.List;

/** A bulletin that loses everything, which the protocol must survive. */
public final class Silence implements CappedTables {
    @Override
    public void ring(String reason) {}

    @Override
    public void post(String job, String source, String message) {}

    @Override
    public List<Event> events() {
        return List.of();
    }
}
