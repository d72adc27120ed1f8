package testpool

import (
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

type test struct {
	folder string // of its package, from the repository's root
	binary string
	name   string
	cost   cost
}

func output(dir, program string, args ...string) ([]string, error) {
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Stderr = dir, os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", program, args[0], err)
	}
	return strings.FieldsFunc(string(out), func(r rune) bool { return r == '\n' }), nil
}

// findTests builds the packages' tests into a folder, and lists them.
func (p Pool) findTests(binaries string, known costs) ([]*test, error) {
	folders, err := p.findFolders()
	if err != nil || len(folders) == 0 {
		return nil, err
	}
	build := []string{"test", "-c", "-vet=off", fmt.Sprint("-race=", p.Race), "-tags", p.Tags, "-o", binaries}
	for _, folder := range folders {
		build = append(build, "./"+folder)
	}
	if _, err := output(p.Checkout, "go", build...); err != nil {
		return nil, err
	}
	var tests []*test
	for _, folder := range folders {
		binary := filepath.Join(binaries, path.Base(folder)+".test")
		names, err := output(filepath.Join(p.Checkout, folder), binary, "-test.list", "^(Test|Example|Fuzz)")
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			tests = append(tests, &test{folder, binary, name, known[folder+" "+name]})
		}
	}
	return tests, nil
}

// findFolders lists the packages that have tests. It leaves out the root, whose binary would share its name with the command's.
func (p Pool) findFolders() (folders []string, err error) {
	module, err := output(p.Checkout, "go", "list", "-m")
	if err != nil {
		return nil, err
	}
	var changed []string
	if p.Since != "" {
		if changed, err = output(p.Checkout, "git", "diff", "--name-only", "--merge-base", p.Since); err != nil {
			return nil, err
		}
	}
	mains, err := output(p.Checkout, "go", append([]string{"list", "-test", "-f", `{{if eq .Name "main"}}{{.ImportPath}} {{join .Deps " "}}{{end}}`}, p.Packages...)...)
	for _, line := range mains {
		imported := strings.Fields(strings.ReplaceAll(line, module[0]+"/", ""))
		folder, isTest := strings.CutSuffix(imported[0], ".test")
		affects := func(file string) bool {
			return strings.HasPrefix(file, folder+"/") || !strings.HasSuffix(file, "_test.go") && slices.Contains(imported, path.Dir(file))
		}
		if isTest && folder != module[0] && (p.Since == "" || slices.ContainsFunc(changed, affects)) {
			folders = append(folders, folder)
		}
	}
	return folders, err
}
