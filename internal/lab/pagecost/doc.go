// Package pagecost holds a page in a swept room to its bound: it reads what came after the last mark, and what lies
// around its culprit. Its test asks about each kind of fault in each form, and looks at what was read.
package pagecost
