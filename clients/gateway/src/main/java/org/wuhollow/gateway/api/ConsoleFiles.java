package org.wuhollow.gateway.api;

import java.io.IOException;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.wuhollow.gateway.http.Endpoint;
import org.wuhollow.gateway.http.Response;
import org.wuhollow.gateway.http.Router;

/** Serves the web console's static files from memory. */
final class ConsoleFiles {
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html",
          "text/html; charset=utf-8",
          "css",
          "text/css; charset=utf-8",
          "js",
          "text/javascript; charset=utf-8",
          "svg",
          "image/svg+xml");

  private ConsoleFiles() {}

  static void addRoutes(Router router) throws IOException {
    Path codeSource =
        Path.of(
            URI.create(
                ConsoleFiles.class.getProtectionDomain().getCodeSource().getLocation().toString()));
    if (Files.isDirectory(codeSource)) {
      addRoutes(router, codeSource.resolve("console"));
    } else {
      try (FileSystem jar = FileSystems.newFileSystem(codeSource)) {
        addRoutes(router, jar.getPath("console"));
      }
    }
  }

  private static void addRoutes(Router router, Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        String name = directory.relativize(file).toString().replace('\\', '/');
        String contentType =
            Objects.requireNonNull(
                CONTENT_TYPES.get(name.substring(name.lastIndexOf('.') + 1)), name);
        Response response =
            Response.ofText(contentType, Files.readString(file))
                .withHeader("cache-control", "no-cache")
                .withHeader("content-security-policy", CONTENT_SECURITY_POLICY);
        Endpoint endpoint = _ -> Endpoint.Admission.ofResponse(response);
        router.addRoute("GET", "/" + name, endpoint);
        if (name.equals("index.html")) {
          router.addRoute("GET", "/", endpoint);
        }
      }
    }
  }
}
