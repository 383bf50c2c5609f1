package python

import "testing"

func TestARoundFailsIfARankHasOtherPackagesThanThoseBeforeIt(t *testing.T) {
	var w watch
	old, redeployed := stepReport{Packages: "old"}, stepReport{Packages: "new"}
	if err := w.checkPackages([]stepReport{old, old}); err != nil {
		t.Fatal(err)
	}
	if w.checkPackages([]stepReport{redeployed, redeployed}) == nil || new(watch).checkPackages([]stepReport{old, redeployed}) == nil {
		t.Error("a job goes on with two sets of packages")
	}
}
