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
  <artifactId>wuhollow-consensus-tests</artifactId>
  <description>Conformance suite and deterministic simulator for the consensus plugins</description>
  <properties>
    <!-- OversizedFetchResponseTest runs seven orderers that queue envelopes of 16 MiB. -->
    <test.heap>4g</test.heap>
  </properties>
  <dependencies>
    <dependency>
      <groupId>org.wuhollow</groupId>
      <artifactId>wuhollow-consensus-raft</artifactId>
    </dependency>
    <dependency>
      <groupId>org.wuhollow</groupId>
      <artifactId>wuhollow-consensus-bft</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.wuhollow</groupId>
      <artifactId>wuhollow-test-support</artifactId>
    </dependency>
    <dependency>
      <groupId>org.wuhollow</groupId>
      <artifactId>wuhollow-orderer-simulation</artifactId>
    </dependency>
  </dependencies>
</project>
