<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.cenotaph</groupId>
    <artifactId>cenotaph</artifactId>
    <version>${revision}</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>cenotaph-example-notes</artifactId>
  <description>A complete small store, as a team would write it</description>

  <dependencies>
    <dependency>
      <groupId>dev.cenotaph</groupId>
      <artifactId>cenotaph-agent</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.cenotaph</groupId>
      <artifactId>cenotaph-participant-contract</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
