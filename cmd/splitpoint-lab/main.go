// Splitpoint-lab is splitpoint with its benchmarks, under the command `bench`.
package main

import "example.com/splitpoint/internal/cli/labcli"

func main() { labcli.Main() }
