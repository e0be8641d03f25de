package org.wuhollow.testsupport;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Inverts the result of a test method that has {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    requireFailure(
        invocation, invocationContext.getExecutable().getAnnotation(ExpectedFailure.class).value());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    interceptTestMethod(invocation, invocationContext, extensionContext);
  }

  /** Any other exception than an {@link AssertionError} is a defect of the test, and propagates. */
  static void requireFailure(Invocation<Void> invocation, String bug) throws Throwable {
    try {
      invocation.proceed();
    } catch (AssertionError e) {
      System.out.println("Expected failure (" + bug + "): " + e.getMessage());
      return;
    }
    throw new AssertionError(
        "the test passed; remove its @ExpectedFailure and the known issue: " + bug);
  }
}
