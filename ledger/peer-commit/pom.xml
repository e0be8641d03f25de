<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.wuhollow</groupId>
    <artifactId>wuhollow-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>wuhollow-peer-commit</artifactId>
  <description>A peer's validation, block log, commit and snapshots</description>
  <dependencies>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
    <dependency>
      <groupId>org.wuhollow</groupId>
      <artifactId>wuhollow-node</artifactId>
    </dependency>
    <dependency>
      <groupId>org.wuhollow</groupId>
      <artifactId>wuhollow-state-store</artifactId>
    </dependency>
    <dependency>
      <groupId>org.wuhollow</groupId>
      <artifactId>wuhollow-test-support</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.wuhollow</groupId>
      <artifactId>wuhollow-audit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <!-- Shares the test fixtures with the other peer modules. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <!-- Maven resolves this JAR even with -Dmaven.test.skip. -->
              <skip>false</skip>
              <includes>
                <include>org/wuhollow/peer/fixture/**</include>
              </includes>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
