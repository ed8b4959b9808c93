package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.restore.steps.Route;
import java.lang.reflect.Method;
import org.junit.jupiter.api.Test;

class FreshViewsTest {
    /** The compiler lets it inherit a default step, which would silently stand in for the route's own. */
    @Test
    void passesOnEveryStep() {
        assertThat(FreshViews.class.getMethods())
                .filteredOn(method -> method.getDeclaringClass() == Route.class)
                .extracting(Method::getName)
                .containsExactly("close");
    }
}
