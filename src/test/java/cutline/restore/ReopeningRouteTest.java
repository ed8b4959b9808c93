package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import cutline.restore.protocol.Route;
import cutline.store.MissingObject;
import java.lang.reflect.Method;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReopeningRouteTest {
    @Test
    void anObjectThatCompactionReplacedCostsOnlyAFreshView() {
        assertThat(views("first", "second", "").remarks()).containsExactly("read");
    }

    @Test
    void anObjectThatAFreshViewStillNamesIsGone() {
        assertThatThrownBy(views("lost", "lost", "")::remarks)
                .isInstanceOf(MissingObject.class)
                .hasMessageContaining("lost");
    }

    /** The compiler lets it inherit a default step, which would silently stand in for the route's own. */
    @Test
    void passesOnEveryStep() {
        assertThat(ReopeningRoute.class.getMethods())
                .filteredOn(method -> method.getDeclaringClass() == Route.class)
                .extracting(Method::getName)
                .containsExactly("close");
    }

    /** Each view in turn misses the object named, or none. */
    private static ReopeningRoute views(String... missing) {
        Iterator<String> keys = List.of(missing).iterator();
        return new ReopeningRoute(() -> {
            String key = keys.next();
            return Reflection.newProxy(Route.class, (_, _, _) -> {
                if (!key.isEmpty()) {
                    throw new MissingObject(key);
                }
                return List.of("read");
            });
        });
    }
}
