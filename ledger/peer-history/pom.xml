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
  <artifactId>wuhollow-peer-history</artifactId>
  <description>A peer's rows, terms, sums and postings at every height</description>
  <dependencies>
    <dependency>
      <groupId>org.wuhollow</groupId>
      <artifactId>wuhollow-contract-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.wuhollow</groupId>
      <artifactId>wuhollow-peer-commit</artifactId>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
    </dependency>
    <dependency>
      <groupId>org.wuhollow</groupId>
      <artifactId>wuhollow-peer-commit</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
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
      <!-- Shares the test fixtures with peer-reports. -->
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
                <include>org/wuhollow/peer/history/fixture/**</include>
              </includes>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
