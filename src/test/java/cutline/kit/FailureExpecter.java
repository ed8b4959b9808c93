package cutline.kit;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Carries out {@link ExpectedFailure}. Any other exception is a broken test, and fails as usual. */
final class FailureExpecter implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        expect(call.getExecutable().getAnnotation(ExpectedFailure.class).value(), test);
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(test, call, context);
    }

    static void expect(String bug, Invocation<Void> test) throws Throwable {
        try {
            test.proceed();
        } catch (AssertionError e) {
            System.out.println("Known issue: " + bug + "\n" + e.getMessage());
            return;
        }
        throw new AssertionError("This test passes now. Remove its @ExpectedFailure and the known issue: " + bug);
    }
}
