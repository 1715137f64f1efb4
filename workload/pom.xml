<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.loglake</groupId>
    <artifactId>loglake</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>loglake-workload</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.loglake</groupId>
      <artifactId>loglake-core</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
